package harrow.cli.talk;

import harrow.cli.front.Json;
import harrow.cli.front.NodeOption;
import harrow.cli.front.ValueWords;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.StoreEvent;
import harrow.client.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow values}. */
@Command(
    name = "values",
    header = "Print a group's values, and those that conflict with them.",
    description =
        "It first fetches what the members in this node's view hold. A conflict is a value that no"
            + " later put is known to have seen. Putting its key again settles it.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow values ops",
      "  harrow values ops --json | jq 'select(.event == \"conflict\")'"
    })
public final class ValuesCommand implements Callable<Integer> {
  private record Key(Value value, List<StoreEvent.Conflict> conflicts) {}

  @Parameters(paramLabel = "GROUP", description = "The group that they were put in.")
  private String group = "";

  @Option(names = "--json", description = "Print each as a line of JSON, clearings too.")
  private boolean json;

  @Mixin private final NodeOption node = new NodeOption();

  /** Only the listener's thread changes it, and not after the end. */
  private final Map<String, Key> keys = new TreeMap<>();

  /** It has the reason if the node could not catch up. */
  private final CompletableFuture<Optional<String>> end = new CompletableFuture<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Optional<String> failure;
    try (Client client = node.connect(this::onEvent)) {
      NodeOption.await(client.visit(group));
      client.store().watch(group, this::onStoreEvent);
      failure = NodeOption.await(end);
    }
    keys.values().forEach(this::print);
    failure.ifPresent(
        reason -> System.err.println("harrow values: some may be stale or missing: " + reason));
    return failure.isPresent() ? 1 : 0;
  }

  private void onEvent(Event event) {
    if (event instanceof Event.Disconnected || event instanceof Event.Left) {
      end.complete(Optional.of("the node has stopped or left the group"));
    }
  }

  private void onStoreEvent(StoreEvent event) {
    if (end.isDone()) {
      return;
    }
    switch (event) {
      case StoreEvent.Changed(Value value) ->
          keys.put(value.key(), new Key(value, new ArrayList<>()));
      case StoreEvent.Conflict conflict -> {
        if (keys.get(conflict.loser().key()) instanceof Key key) {
          key.conflicts.add(conflict);
        }
      }
      case StoreEvent.Dropped dropped ->
          keys.computeIfPresent(
              dropped.key(), (_, key) -> key.value.stamp().equals(dropped.stamp()) ? null : key);
      case StoreEvent.CaughtUp _ -> end.complete(Optional.empty());
      case StoreEvent.Failed failed -> end.complete(Optional.of(failed.reason()));
      case StoreEvent.SnapshotBegin _, StoreEvent.SnapshotEnd _, StoreEvent.Live _ -> {}
    }
  }

  private void print(Key key) {
    if (json) {
      Json.print(ValueWords.json(key.value));
      key.conflicts.forEach(conflict -> Json.print(ValueWords.json(conflict)));
    } else if (!key.value.cleared()
        || key.value.revoked().isPresent()
        || !key.conflicts.isEmpty()) {
      System.out.println(ValueWords.line(key.value));
      key.conflicts.forEach(conflict -> System.out.println(ValueWords.line(conflict, key.value)));
    }
  }
}

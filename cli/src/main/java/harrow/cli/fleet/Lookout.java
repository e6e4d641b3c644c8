package harrow.cli.fleet;

import harrow.cli.front.NodeOption;
import harrow.client.Client;
import harrow.client.Event;
import harrow.node.fleet.FleetList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** A command's visits to some fleet groups, which last until it is closed. */
final class Lookout implements AutoCloseable {
  /**
   * A node has room for a lot, the last one that it is still leaving, and the sites that it waits
   * at.
   */
  private static final int MOST_GROUPS = 320;

  private static final int MOST_WITH_FORMER = 352;

  private static final long POLL_MS = 50;

  /** Beyond the time that was asked for, a site that is answering may go on for this long. */
  private static final Duration GRACE = Duration.ofSeconds(30);

  final Client client;

  private final Stopwatch clock;
  private final Map<String, Outpost> outposts = new LinkedHashMap<>();
  private final Queue<String> refusals = new ConcurrentLinkedQueue<>();
  private volatile boolean interrupted;

  Lookout(Path socket, FleetList list, List<String> groups, Stopwatch clock)
      throws IOException, InterruptedException {
    this.clock = clock;
    client = NodeOption.connect(socket, this::onEvent);
    Map<String, Set<String>> listed =
        list.devices().stream()
            .filter(device -> !device.name().equals(client.node()))
            .collect(
                Collectors.groupingBy(
                    FleetList.Device::fleet,
                    Collectors.mapping(FleetList.Device::name, Collectors.toSet())));
    synchronized (this) {
      groups.forEach(it ->
          outposts.put(it, new Outpost(it, client.node(), listed.getOrDefault(it, Set.of()))));
    }
    groups.forEach(this::visit);
  }

  /** Parts the groups into as few lots as can each be visited at once. */
  static List<List<String>> lotsOf(List<String> groups) {
    return groups.stream().gather(Gatherers.windowFixed(MOST_GROUPS)).toList();
  }

  /** Those groups, and as many of those devices' former ones as a node can be in besides. */
  static List<String> withFormer(List<String> groups, List<FleetList.Device> devices) {
    return Stream.concat(groups.stream(), devices.stream().flatMap(it -> it.former().stream()))
        .distinct()
        .limit(MOST_WITH_FORMER)
        .toList();
  }

  private void visit(String group) {
    client.store().watch(group, event -> tell(group, at -> at.onStore(clock.nowMs(), event)));
    var _ =
        client
            .visit(group)
            .exceptionally(refusal -> {
              Throwable cause = refusal.getCause() == null ? refusal : refusal.getCause();
              refusals.add(String.valueOf(cause.getMessage()));
              tell(group, at -> at.fail(String.valueOf(cause.getMessage())));
              return null;
            });
  }

  private void onEvent(Event event) {
    switch (event) {
      case Event.View view -> tell(view.group(), at -> at.onView(clock.nowMs(), view));
      case Event.Left left -> {
        interrupted = true;
        tell(left.group(), at -> at.onLeft(clock.nowMs(), "the visit ended: " + left.reason()));
      }
      case Event.Disconnected _ -> interrupted = true;
      default -> {}
    }
  }

  private synchronized void tell(String group, Consumer<Outpost> news) {
    if (outposts.get(group) instanceof Outpost at) {
      news.accept(at);
    }
  }

  /** Throws if the node has refused to visit any of the groups. Call it after {@link #settle}. */
  void requireAdmitted() throws IOException {
    if (refusals.peek() instanceof String reason) {
      throw new IOException("this node cannot instruct all of those devices: " + reason);
    }
  }

  /** Whether the node has gone, or has put this client out. What it has seen is then of no use. */
  boolean isInterrupted() {
    return interrupted;
  }

  /**
   * Looks for the sites until that long has passed without a further one being found, so a slow
   * uplink here is not taken for their silence. It always reads this node's own disk to the end.
   *
   * @param isExcused the devices that need not be found, once another of their site has been
   */
  void settle(Duration wait, Predicate<Outpost> isSought, Predicate<String> isExcused)
      throws IOException, InterruptedException {
    long startMs = clock.nowMs();
    for (long leftMs = wait.toMillis(); leftMs > 0; ) {
      Predicate<Outpost> isDone =
          at ->
              !isSought.test(at)
                  || (at.isSettled(clock.nowMs()) && at.hasMetAllBut(isExcused))
                  || !at.failure().isEmpty();
      if (await(Duration.ofMillis(leftMs), isDone)) {
        break;
      }
      long foundMs = read(all -> all.stream().mapToLong(Outpost::metMs).reduce(startMs, Math::max));
      leftMs = foundMs + wait.toMillis() - clock.nowMs();
    }
    await(GRACE, at -> at.isRead() && !at.isReceiving(clock.nowMs()));
  }

  /** Waits until that holds of every group, or for that long, and returns whether it does. */
  boolean await(Duration wait, Predicate<Outpost> isDone) throws IOException, InterruptedException {
    long endMs = clock.nowMs() + wait.toMillis();
    while (!interrupted && clock.nowMs() < endMs) {
      if (read(all -> all.stream().allMatch(isDone))) {
        return true;
      }
      Thread.sleep(POLL_MS);
    }
    if (interrupted) {
      throw new IOException("the node has stopped, or has put this command out of a group");
    }
    return false;
  }

  synchronized <T> T read(Function<Collection<Outpost>, T> reader) {
    return reader.apply(outposts.values());
  }

  synchronized void forEach(Consumer<Outpost> reader) {
    outposts.values().forEach(reader);
  }

  @Override
  public void close() {
    client.close();
  }
}

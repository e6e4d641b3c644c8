package harrow.cli.talk;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.cli.front.Ink;
import harrow.cli.front.Json;
import harrow.cli.front.NodeOption;
import harrow.cli.front.Words;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Repeats;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow sub}. */
@Command(
    name = "sub",
    header = "Print a group's messages as they arrive.",
    description = {
      "A terminal shows each message on one line, with its sender; a pipe gets only the messages,"
          + " unchanged, each followed by a newline. Joins, leaves, splits and merges are told on standard error, and so is every gap in which messages may have been missed."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow sub ops medics",
      "  harrow sub sensors | grep -i flood",
      "  harrow sub maps --count 1 --raw > route.gpx",
      "  harrow sub ops --json | jq -r 'select(.event == \"view\").members'"
    })
public final class SubCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "GROUP", description = "The groups to listen to.")
  private List<String> groups = List.of();

  @Option(names = "--count", paramLabel = "N", description = "Exit after N messages.")
  private long remaining = Long.MAX_VALUE;

  @Option(names = "--from", description = "Show the sender in a pipe too.")
  private boolean showSender;

  @Option(
      names = "--raw",
      description = "Give a file or a pipe the bytes of each message, and no newline.")
  private boolean raw;

  @Option(names = "--json", description = "Print messages, views and gaps as lines of JSON.")
  private boolean json;

  @Mixin private final NodeOption node = new NodeOption();

  private final boolean terminal = Ink.writesToTerminal();
  private final Repeats repeats = new Repeats();
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (remaining < 1) {
      throw new IllegalArgumentException("--count starts at 1");
    }
    try (Client aside = node.connect(_ -> {})) {
      Narrator narrator = Narrator.asking(aside);
      try (Client client = node.connect(event -> show(event, narrator))) {
        for (var joined : groups.stream().map(client::join).toList()) {
          NodeOption.await(joined);
        }
        NodeOption.await(done);
      }
    }
    return 0;
  }

  private void show(Event event, Narrator narrator) {
    if (done.isDone()) {
      return;
    }
    if (event instanceof Event.Message message) {
      var _ = narrator.tell(message);
      repeats.admit(message).ifPresent(this::print);
    } else if (json) {
      write(Json.line(Json.event(event)));
    } else {
      narrator
          .tell(event)
          .ifPresent(sentence -> System.err.println(Narrator.ink(event).on(sentence)));
    }
    if (event instanceof Event.Left left && !left.nodeWentAway()) {
      done.completeExceptionally(Stay.putOut(left));
    }
    // Main tells a full disk from a pipe whose reader has seen enough.
    if (remaining == 0 || System.out.checkError()) {
      done.complete(null);
    }
  }

  private void print(Event.Message message) {
    remaining--;
    if (json) {
      write(Json.line(Json.event(message)));
    } else if (terminal || (showSender && !raw)) {
      String where = groups.size() > 1 ? Ink.FAINT.on("[" + message.group() + "] ") : "";
      String sender = Ink.BOLD.on(Words.sender(message));
      System.out.println(where + sender + " " + Words.payload(message.payload()));
    } else {
      System.out.writeBytes(message.payload().bytes());
      System.out.print(raw ? "" : "\n");
    }
  }

  /** JSON is UTF-8 whatever the locale. */
  private static void write(String line) {
    System.out.writeBytes((line + "\n").getBytes(UTF_8));
  }
}

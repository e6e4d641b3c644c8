package harrow.cli.talk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.cli.front.Ink;
import harrow.cli.front.Json;
import harrow.cli.front.KeptWords;
import harrow.cli.front.NodeOption;
import harrow.cli.front.ValueWords;
import harrow.cli.front.Words;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.client.Payload;
import harrow.client.Repeats;
import harrow.client.StoreEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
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
          + " unchanged, each followed by a newline. Joins, leaves, splits and merges are told on standard error, and so is every gap in which messages may have been missed.",
      "Kept messages that no earlier sub at this node has printed come first, marked as late."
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

  @Option(
      names = "--resume",
      paramLabel = "FILE",
      description =
          "Print every kept message after the place saved in FILE, in its author's order, and keep that place up to date.")
  private @Nullable Path resume;

  @Option(
      names = "--consumer",
      paramLabel = "NAME",
      description =
          "Count kept messages as had only for subs with this name. Give each job its own.")
  private String consumer = "harrow sub";

  @Mixin private final NodeOption node = new NodeOption();

  private final boolean terminal = Ink.writesToTerminal();
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private final Handover handover = new Handover(() -> done.complete(null));
  private final Printer printer = new Printer(handover::give);
  private final Repeats repeats = new Repeats();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (remaining < 1) {
      throw new IllegalArgumentException("--count starts at 1");
    }
    if (resume != null && groups.size() > 1) {
      throw new IllegalArgumentException("--resume keeps the place in one group");
    }
    try (Bookmark bookmark = resume == null ? null : new Bookmark(resume)) {
      Narrator narrator = new Narrator();
      try (Client client = node.attach(event -> show(event, narrator))) {
        client.onAbsence(narrator.absences::note);
        client.store().listen(this::showValue);
        if (bookmark == null) {
          consume(client);
        } else {
          follow(client, bookmark);
        }
        ExitHook.install(client, groups, handover::finishAtSignal);
        for (var joined : groups.stream().map(client::join).toList()) {
          Stay.begin(joined);
        }
        try {
          NodeOption.await(done);
        } finally {
          handover.finish();
        }
      }
    }
    return 0;
  }

  private void consume(Client client) {
    client.afterEachBatch(this::endIfDone);
    groups.forEach(group -> client.keeping().consume(group, consumer, this::showKept));
  }

  private void follow(Client client, Bookmark bookmark) {
    client.afterEachBatch(() -> {
      save(bookmark::sync);
      endIfDone();
    });
    var _ =
        client
            .keeping()
            .follow(
                groups.getFirst(),
                bookmark.found(),
                event ->
                    showKept(
                        event,
                        () -> cursorOf(event).ifPresent(at -> save(() -> bookmark.write(at)))))
            .ended()
            .whenComplete((_, refusal) -> {
              if (refusal != null) {
                done.completeExceptionally(refusal);
              }
            });
  }

  private static Optional<String> cursorOf(KeptEvent event) {
    return switch (event) {
      case KeptEvent.Arrived arrived -> Optional.of(arrived.cursor());
      case KeptEvent.Expired gap -> Optional.of(gap.cursor());
      case KeptEvent.UpToDate end -> Optional.of(end.cursor());
      case KeptEvent.Failed _, KeptEvent.Live _ -> Optional.empty();
    };
  }

  private interface Saving {
    void run() throws IOException;
  }

  private void save(Saving saving) {
    try {
      saving.run();
    } catch (IOException e) {
      done.completeExceptionally(e);
    }
  }

  /** Runs the task once the reader has taken the event. */
  private void showKept(KeptEvent event, Runnable shown) {
    if (done.isDone()) {
      return;
    }
    printer.flush();
    switch (event) {
      case KeptEvent.Arrived arrived -> print(arrived.message(), event);
      case KeptEvent.Live live -> print(live.message(), event);
      default -> {
        if (json) {
          printer.line(KeptWords.json(event));
        } else {
          KeptWords.warning(event).map(Ink.WARN::on).ifPresent(System.err::println);
        }
      }
    }
    handover.give(printer.take(), shown);
    endIfDone();
  }

  private void show(Event event, Narrator narrator) {
    if (done.isDone()) {
      return;
    }
    if (event instanceof Event.Message message) {
      var _ = narrator.tell(message);
      repeats.admit(message).ifPresent(this::print);
      if (remaining == 0) {
        endIfDone();
      }
      return;
    }
    printer.flush();
    if (ExitHook.caused(event)) {
      return;
    }
    if (json) {
      printer.line(Json.event(event));
    } else {
      narrator
          .tell(event)
          .ifPresent(sentence -> System.err.println(Narrator.ink(event).on(sentence)));
    }
    if (event instanceof Event.Left left && !left.nodeWentAway()) {
      done.completeExceptionally(Stay.putOut(left));
    }
    endIfDone();
  }

  private void showValue(StoreEvent.Live live) {
    if (done.isDone()) {
      return;
    }
    if (live.value().cleared() && !json && !showsSenders()) {
      printer.flush();
      System.err.println(ValueWords.line(live));
    }
    print(
        live.value().group(),
        live.value().payload(),
        () -> ValueWords.json(live),
        () -> ValueWords.line(live));
    if (remaining == 0) {
      endIfDone();
    }
  }

  private void endIfDone() {
    printer.flush();
    // Main tells a full disk from a pipe whose reader has seen enough.
    if (remaining == 0 || System.out.checkError()) {
      done.complete(null);
    }
  }

  private void print(Event.Message message) {
    print(
        message.group(),
        message.payload(),
        () -> Json.event(message),
        () -> Ink.BOLD.on(Words.sender(message)) + " " + Words.payload(message.payload()));
  }

  private void print(KeptMessage message, KeptEvent event) {
    if (!json && !showsSenders()) {
      KeptWords.asides(message).forEach(System.err::println);
    }
    print(
        message.group(),
        message.payload(),
        () -> KeptWords.json(event),
        () ->
            KeptWords.lateness(message)
                + Ink.BOLD.on(KeptWords.sender(message))
                + " "
                + KeptWords.body(message));
  }

  private void print(
      String group, Payload payload, Supplier<ObjectNode> fields, Supplier<String> words) {
    remaining--;
    if (json) {
      printer.line(fields.get());
    } else if (showsSenders()) {
      String where = groups.size() > 1 ? Ink.FAINT.on("[" + group + "] ") : "";
      printer.line(where + words.get());
    } else if (raw) {
      printer.raw(payload.bytes());
    } else {
      printer.line(payload.bytes());
    }
  }

  private boolean showsSenders() {
    return terminal || (showSender && !raw);
  }
}

package harrow.cli.archive;

import harrow.cli.front.NodeOption;
import harrow.cli.front.Serving;
import harrow.cli.front.Words;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.HarrowException;
import harrow.crypto.Names;
import harrow.node.Spool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow archive}. */
@Command(
    name = "archive",
    header = "Keep a lasting record of a group's messages, files, views and gaps.",
    description = {
      "It runs until it is stopped, and outlasts its node's restarts. The next run goes on",
      "where this one ended, and marks the time in between."
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  harrow archive ops --out record-hq &",
      "  harrow archive export record-hq record-valley --out incident.csv"
    },
    subcommands = ExportCommand.class)
public final class ArchiveCommand implements Callable<Integer> {
  /** The record is synced this often. */
  private static final long TICK_MS = 1000;

  @Parameters(arity = "0..1", paramLabel = "GROUP", description = "The group to record. Required.")
  private @Nullable String group;

  @Option(names = "--out", paramLabel = "DIR", description = "The record's directory. Required.")
  private @Nullable Path out;

  @Mixin private final NodeOption node = new NodeOption();

  /** After a restart of its node, the library joins again by itself. */
  private final AtomicBoolean mustJoin = new AtomicBoolean(true);

  private boolean isRecording;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (group == null || out == null) {
      throw new IllegalArgumentException("give a group and --out, as in: ops --out record-hq");
    }
    String name = Names.checkGroup(group);
    Spool log = new Spool(System.err);
    try (Recorder recorder = new Recorder(out, name, System::currentTimeMillis);
        Client client = Serving.awaitNode(() -> node.attach(it -> on(it, recorder, log)), log)) {
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> finish(client, name, recorder), "termination"));
      client.onAbsence(recorder::on);
      client.store().watch(name, recorder::on);
      client.keeping().overhear(recorder::on);
      var _ =
          client
              .keeping()
              .follow(name, recorder.cursor(), recorder::on)
              .ended()
              .exceptionally(refusal -> fail(recorder, refusal));
      keepUp(
          client,
          name,
          recorder,
          new FileFetcher(out, name, client.keeping(), recorder, log::println));
      return 0;
    } finally {
      log.drain();
    }
  }

  private void keepUp(Client client, String name, Recorder recorder, FileFetcher files)
      throws IOException, InterruptedException {
    CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
    for (long ms = 0; !recorder.ended.isDone(); ms += TICK_MS) {
      if (mustJoin.getAndSet(false)) {
        var _ =
            client
                .join(name)
                .handle((_, refusal) -> refusal == null ? null : onRefusal(recorder, refusal));
      }
      if (probe.isDone() && (recorder.takeNews() || ms % Recorder.ALIVE_MS == 0)) {
        probe = probe(client, name, recorder);
      }
      files.look();
      recorder.sync();
      Thread.sleep(TICK_MS);
    }
    NodeOption.await(recorder.ended);
  }

  private static CompletableFuture<?> probe(Client client, String name, Recorder recorder) {
    long askedMs = System.currentTimeMillis();
    return client.checkBelongs(name).thenRun(() -> recorder.onAlive(askedMs));
  }

  private @Nullable Void onRefusal(Recorder recorder, Throwable refusal) {
    if (!HarrowException.PASSING.contains(reasonOf(refusal))) {
      return fail(recorder, refusal);
    }
    mustJoin.set(true);
    return null;
  }

  private static @Nullable Void fail(Recorder recorder, Throwable refusal) {
    recorder.ended.completeExceptionally(new IOException(reasonOf(refusal)));
    return null;
  }

  private static String reasonOf(Throwable failure) {
    return String.valueOf((failure.getCause() == null ? failure : failure.getCause()).getMessage());
  }

  private void on(Event event, Recorder recorder, Spool log) {
    recorder.on(event);
    if (event instanceof Event.View view && !isRecording && !recorder.ended.isDone()) {
      isRecording = true;
      log.println("recording " + view.group() + " in " + out);
    } else if (event instanceof Event.Left left) {
      isRecording = false;
      log.println(
          "not recording: "
              + (left.nodeWentAway() ? "the node is away" : Words.plain(left.reason())));
      if (left.reason().equals(Event.Left.SLOW)) {
        mustJoin.set(true);
      } else if (!HarrowException.PASSING.contains(left.reason())) {
        recorder.ended.completeExceptionally(
            new IOException("put out of " + left.group() + ": " + left.reason()));
      }
    }
  }

  private static void finish(Client client, String name, Recorder recorder) {
    // A recorder that keeps up is then whole until now.
    probe(client, name, recorder)
        .orTimeout(TICK_MS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
    try {
      recorder.close();
    } catch (IOException e) {
      System.err.println("harrow archive: " + e.getMessage());
    }
  }
}

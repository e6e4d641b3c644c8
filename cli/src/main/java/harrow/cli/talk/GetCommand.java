package harrow.cli.talk;

import harrow.cli.front.KeptWords;
import harrow.cli.front.NodeOption;
import harrow.client.Client;
import harrow.client.KeptEvent;
import harrow.client.KeptFile;
import harrow.client.KeptMessage;
import harrow.crypto.DirectorySync;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow get}. */
@Command(
    name = "get",
    header = "Write out a kept file.",
    description =
        "Waits for the parts that are still on their way, and checks the hash. PATH appears only once it is whole.",
    footerHeading = "%nExample:%n",
    footer = "  harrow get ops ana.5f0c1d2e3a4b6978.1 --out valley.pdf")
public final class GetCommand implements Callable<Integer> {
  private static final Duration LOOK = Duration.ofMillis(100);

  @Parameters(index = "0", paramLabel = "GROUP", description = "The group that it was sent to.")
  private String group = "";

  @Parameters(index = "1", paramLabel = "ID", description = "Its id, as harrow log shows it.")
  private String id = "";

  @Option(names = "--out", required = true, paramLabel = "PATH", description = "Where to write it.")
  private Path out = Path.of("");

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Give up when nothing has come for this long. Default: 60.")
  private int waitS = 60;

  @Mixin private final NodeOption node = new NodeOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.exists(out) && !Files.isRegularFile(out)) {
      throw new IOException(out + " is not a regular file");
    }
    Path partial = out.resolveSibling(".harrow-" + ProcessHandle.current().pid() + ".part");
    partial.toFile().deleteOnExit();
    KeptFile file;
    try (Client client = node.connect(_ -> {})) {
      // A node fetches only while it is in the group.
      NodeOption.await(client.visit(group));
      Optional<KeptMessage> message = await(client);
      message.flatMap(KeptWords::doubt).ifPresent(System.err::println);
      long bytes = message.flatMap(KeptMessage::file).map(KeptFile::bytes).orElse(0L);
      try (OutputStream stream = Files.newOutputStream(partial, StandardOpenOption.CREATE_NEW);
          ProgressBar bar = new ProgressBar()) {
        file =
            client
                .keeping()
                .getFile(
                    group,
                    id,
                    stream,
                    Duration.ofSeconds(waitS),
                    done -> bar.show("received", done, Math.max(done, bytes)));
      }
    }
    try (FileChannel whole = FileChannel.open(partial, StandardOpenOption.WRITE)) {
      whole.force(true);
    }
    Files.move(partial, out, StandardCopyOption.ATOMIC_MOVE);
    DirectorySync.force(out.toAbsolutePath().resolveSibling(""));
    System.out.println(
        "wrote " + out + ": " + KeptWords.size(file.bytes()) + ", SHA-256 " + file.sha256());
    return 0;
  }

  /**
   * A node that has only just come into the group may have yet to hear of the message, or be
   * fetching it. It looks in the log, since a follower is told only in the author's order. No log
   * has a repeat under a token, so for one of those it returns nothing.
   */
  private Optional<KeptMessage> await(Client client) throws IOException, InterruptedException {
    Duration patience = Duration.ofSeconds(waitS);
    long held = -1;
    for (long grewNs = System.nanoTime(); ; ) {
      long beganNs = System.nanoTime();
      Search search = new Search(id);
      try {
        NodeOption.await(client.keeping().log(group, search::onMessage, search::onGap));
      } catch (IOException failure) {
        // A full disk can still be read.
        if (search.found == null) {
          throw failure;
        }
      }
      if (search.found instanceof KeptMessage message) {
        return Optional.of(message);
      } else if (client.keeping().receipts(group, id).handle((_, none) -> none == null).join()) {
        return Optional.empty();
      }
      grewNs = search.isPending && search.held > held ? System.nanoTime() : grewNs;
      held = search.held;
      Duration limit =
          search.isPending ? patience : Collections.min(List.of(patience, Quorum.SEARCH));
      if (System.nanoTime() - grewNs >= limit.toNanos()) {
        throw new IOException(
            "this node holds no message %s in %s%s: see `harrow log %2$s`"
                .formatted(
                    id,
                    group,
                    search.isPending ? " yet, and its author's have stopped coming" : ""));
      }
      // A long log is read for no more than half of the time.
      Thread.sleep(LOOK.plusNanos(System.nanoTime() - beganNs));
    }
  }

  /** One reading of the log. */
  private static final class Search {
    private final String id;
    @Nullable KeptMessage found;

    /** How many of its author's messages the node holds, and whether more are on their way. */
    long held;

    boolean isPending;

    Search(String id) {
      this.id = id;
    }

    void onMessage(KeptMessage message) {
      found = message.id().equals(id) ? message : found;
      held += isBy(message.from()) ? 1 : 0;
    }

    void onGap(KeptEvent.Expired gap) {
      isPending |= gap.reason().equals("pending") && gap.authors().stream().anyMatch(this::isBy);
    }

    private boolean isBy(String author) {
      return id.startsWith(author + ".");
    }
  }
}

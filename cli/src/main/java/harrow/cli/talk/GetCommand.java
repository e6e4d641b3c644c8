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
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
      KeptMessage message = await(client);
      KeptWords.doubt(message).ifPresent(System.err::println);
      long bytes =
          message
              .file()
              .orElseThrow(() -> new IOException(id + " is a message without a file"))
              .bytes();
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
                    done -> bar.show("received", done, bytes));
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

  /** A node that has only just come into the group may have yet to hear of the message itself. */
  private KeptMessage await(Client client) throws IOException, InterruptedException {
    CompletableFuture<Optional<KeptMessage>> found = new CompletableFuture<>();
    try (var _ =
        client
            .keeping()
            .follow(
                group,
                "",
                event -> {
                  switch (event) {
                    case KeptEvent.Arrived(KeptMessage message, String _)
                        when message.id().equals(id) ->
                        found.complete(Optional.of(message));
                    case KeptEvent.UpToDate _ -> {
                      var _ =
                          found.completeOnTimeout(
                              Optional.empty(),
                              Math.min(waitS, Quorum.SEARCH.toSeconds()),
                              TimeUnit.SECONDS);
                    }
                    case KeptEvent.Failed failed ->
                        found.completeExceptionally(new IOException(failed.reason()));
                    default -> {}
                  }
                })) {
      return NodeOption.await(found)
          .orElseThrow(() ->
              new IOException(
                  "this node holds no message "
                      + id
                      + " in "
                      + group
                      + ": see `harrow log "
                      + group
                      + "`"));
    }
  }
}

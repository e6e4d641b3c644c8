package harrow.cli.talk;

import harrow.cli.front.KeptWords;
import harrow.cli.front.NodeOption;
import harrow.client.Client;
import harrow.client.KeptFile;
import harrow.client.Receipts;
import harrow.client.Saved;
import harrow.client.Send;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The file of {@code harrow pub --file}. */
record FileSend(Path path, long bytes) {
  /** Refuses at once what the node would refuse in the end. */
  static FileSend of(Path path) throws IOException {
    long bytes = Files.size(path);
    if (!Files.isRegularFile(path)) {
      throw new IOException(path + " is not a regular file");
    }
    if (bytes > KeptFile.MAX_BYTES) {
      throw new IOException(
          "%s is too large: it has %d bytes, and the limit is %d MiB"
              .formatted(path, bytes, KeptFile.MAX_BYTES >> 20));
    }
    return new FileSend(path, bytes);
  }

  Saved handOver(Client client, Send caption, Duration keep) throws IOException {
    try (InputStream in = Files.newInputStream(path);
        ProgressBar bar = new ProgressBar()) {
      return client
          .keeping()
          .sendFile(
              caption,
              keep,
              String.valueOf(path.getFileName()),
              in,
              done -> bar.show("given to this node", done, bytes));
    }
  }

  /** Shows how much the slowest of those devices has, until they all have it. */
  void follow(Client client, String group, String id, List<String> devices)
      throws IOException, InterruptedException {
    CompletableFuture<Receipts> done = new CompletableFuture<>();
    try (ProgressBar bar = new ProgressBar();
        var watching =
            client
                .keeping()
                .watchReceipts(
                    group,
                    id,
                    receipts ->
                        receipts.waiting().stream()
                            .filter(devices::contains)
                            .mapToLong(device -> receipts.fileBytes().getOrDefault(device, 0L))
                            .min()
                            .ifPresentOrElse(
                                least -> bar.show("sent; it goes on after Ctrl-C", least, bytes),
                                () -> done.complete(receipts)))) {
      NodeOption.await(done, watching);
    }
    System.out.println(KeptWords.receipts(done.join()));
  }
}

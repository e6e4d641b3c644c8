package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Hands files to the node and takes them from it, in pieces that fit a line. */
final class FileTransfers {
  /** Three of the node's parts. */
  private static final int PIECE_BYTES = 48 << 10;

  /** So many pieces share a sync of the node's disk. */
  private static final int WINDOW = 32;

  private static final Duration LOOK = Duration.ofMillis(200);

  private final Keeping keeping;

  /** All of a client's uploads share one window, since the node bounds what a client has open. */
  private final Semaphore window = new Semaphore(WINDOW, true);

  FileTransfers(Keeping keeping) {
    this.keeping = keeping;
  }

  KeptFile upload(
      Send caption,
      Duration keep,
      String upload,
      String name,
      InputStream in,
      LongConsumer bytesDone)
      throws IOException {
    MessageDigest hash = sha256();
    Queue<CompletableFuture<JsonNode>> open = new ArrayDeque<>();
    long offset = 0;
    for (byte[] piece = in.readNBytes(PIECE_BYTES);
        piece.length > 0;
        piece = in.readNBytes(PIECE_BYTES)) {
      hash.update(piece);
      open.add(
          askInTurn(
              KeptWire.request("upload", caption.group())
                  .put("upload", upload)
                  .put("offset", offset)
                  .put("keep_s", KeptWire.seconds(keep))
                  .put("data", piece)));
      offset += piece.length;
      if (open.size() >= WINDOW) {
        bytesDone.accept(await(open.remove()).path("bytes").asLong());
      }
    }
    while (!open.isEmpty()) {
      bytesDone.accept(await(open.remove()).path("bytes").asLong());
    }
    return new KeptFile(name, offset, HexFormat.of().formatHex(hash.digest()));
  }

  private CompletableFuture<JsonNode> askInTurn(ObjectNode piece) throws InterruptedIOException {
    try {
      window.acquire();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    // However a piece fails, the message that stands for the file has yet to be sent.
    return keeping
        .ask(piece)
        .exceptionallyCompose(failure ->
            CompletableFuture.failedFuture(
                new HarrowException(String.valueOf(failure.getMessage()), true)))
        .whenComplete((_, _) -> window.release());
  }

  KeptFile download(
      String group, String id, OutputStream out, Duration patience, LongConsumer bytesDone)
      throws IOException {
    MessageDigest hash = sha256();
    long part = 0;
    long written = 0;
    long held = 0;
    Duration stalled = Duration.ZERO;
    while (true) {
      JsonNode slice =
          await(keeping.ask(KeptWire.request("download", group).put("id", id).put("part", part)));
      KeptFile file = KeptWire.file(slice.path("file"));
      byte[] bytes = Wire.payload(slice).bytes();
      hash.update(bytes);
      out.write(bytes);
      written += bytes.length;
      part = slice.path("next_part").asLong();
      bytesDone.accept(written);
      if (slice.path("last").asBoolean() || written > file.bytes()) {
        if (written != file.bytes()
            || !HexFormat.of().formatHex(hash.digest()).equals(file.sha256())) {
          throw new IOException("the file does not match the hash that its sender gave");
        }
        return file;
      }
      stalled =
          bytes.length > 0 || slice.path("held_bytes").asLong() > held
              ? Duration.ZERO
              : stalled.plus(LOOK);
      held = slice.path("held_bytes").asLong();
      if (stalled.compareTo(patience) > 0) {
        throw new IOException(
            "this node has %d of the file's %d bytes, and fetches the rest when it meets a holder"
                .formatted(held, file.bytes()));
      }
      if (bytes.length == 0) {
        await(
            new CompletableFuture<>()
                .completeOnTimeout(true, LOOK.toMillis(), TimeUnit.MILLISECONDS));
      }
    }
  }

  static <T> T await(CompletableFuture<T> future) throws IOException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }
}

package harrow.node.state;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toSet;

import harrow.crypto.DirectorySync;
import harrow.protocol.api.Memory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A second copy of a node's revocations, outside its state directory. Whoever empties that, or puts
 * an old one back, would otherwise let the revoked devices in again.
 */
final class Spare {
  private static final String NAME = "revocations";

  private final List<Path> places;
  private final Path directory;
  private final Path file;
  private final Consumer<String> warn;

  /** What this node last read from the file, or wrote to it. */
  private byte[] kept = new byte[0];

  private boolean failing;

  /** It is written in the first place, and read in all: which is writable can change. */
  Spare(List<Path> places, Consumer<String> warn) {
    this.places = places;
    this.warn = warn;
    directory = places.getFirst();
    file = directory.resolve(NAME);
  }

  List<byte[]> load() {
    List<byte[]> revocations = new ArrayList<>();
    for (Path place : places) {
      for (Path source : Aside.with(place.resolve(NAME))) {
        try {
          byte[] bytes = read(source);
          kept = source.equals(file) ? bytes : kept;
          revocations.addAll(
              MemoryFormat.decode(bytes, _ -> warn.accept("ignored damaged lines in " + source))
                  .revocations());
        } catch (IOException e) {
          warn.accept("starting without the revocations in " + source + ": " + e);
        }
      }
    }
    return revocations;
  }

  private static byte[] read(Path source) throws IOException {
    try (InputStream in = Files.newInputStream(source)) {
      return in.readNBytes(StateDirectory.MAX_BYTES);
    } catch (NoSuchFileException _) {
      // Nobody has been revoked yet.
      return new byte[0];
    }
  }

  /** Whether the file may hold a revocation that this node has not read, and is not saving. */
  private boolean holdsMoreThan(List<byte[]> revocations) {
    try {
      byte[] bytes = read(file);
      Set<ByteBuffer> ours = revocations.stream().map(ByteBuffer::wrap).collect(toSet());
      return !Arrays.equals(bytes, kept)
          && !MemoryFormat.decode(bytes, _ -> {}).revocations().stream()
              .map(ByteBuffer::wrap)
              .allMatch(ours::contains);
    } catch (IOException _) {
      return true;
    }
  }

  boolean isFailing() {
    return failing;
  }

  /** A run of failures earns one warning. */
  void save(List<byte[]> revocations) {
    byte[] bytes = MemoryFormat.encode(new Memory(List.of(), revocations));
    if (Arrays.equals(bytes, kept)) {
      return;
    }
    try {
      Path draft = directory.resolve("revocations.new");
      Files.deleteIfExists(draft);
      Files.write(draft, bytes, CREATE_NEW, WRITE, SYNC);
      if (holdsMoreThan(revocations)) {
        Path aside = Files.move(file, Aside.vacant(file));
        warn.accept(
            "kept revocations that this node has not read as " + aside + ", for the next start");
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      DirectorySync.force(directory);
      kept = bytes;
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        warn.accept("only the state directory has the revocations, so do not empty it: " + e);
      }
      failing = true;
    }
  }
}

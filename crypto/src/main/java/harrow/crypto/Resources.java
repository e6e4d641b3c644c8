package harrow.crypto;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Reads the files that are shipped with the classes. The JDK's own way finds none if a folder above
 * the jar ends in {@code !}, since it splits the jar's URL there.
 */
public final class Resources {
  private Resources() {}

  /** The name is relative to that class's package. */
  public static Optional<byte[]> read(Class<?> neighbour, String name) throws IOException {
    try (InputStream in = neighbour.getResourceAsStream(name)) {
      return in == null ? fromJar(neighbour, name) : Optional.of(in.readAllBytes());
    }
  }

  private static Optional<byte[]> fromJar(Class<?> neighbour, String name) throws IOException {
    String path = neighbour.getPackageName().replace('.', '/') + "/" + name;
    Path home =
        Path.of(
            URI.create(neighbour.getProtectionDomain().getCodeSource().getLocation().toString()));
    if (Files.isDirectory(home)) {
      return Optional.empty();
    }
    try (ZipFile jar = new ZipFile(home.toFile())) {
      if (!(jar.getEntry(path) instanceof ZipEntry entry)) {
        return Optional.empty();
      }
      try (InputStream in = jar.getInputStream(entry)) {
        return Optional.of(in.readAllBytes());
      }
    }
  }
}

package harrow.crypto;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The credentials that a device has run with, a line of base64 for each. The file is no secret, and
 * may be absent. It is where a node finds its {@linkplain Identity#earlier earlier ones}.
 */
public final class CredentialHistory {
  private static final String FILE = "credentials-held";

  /** Overflow forgets the one that was added first. */
  private static final int MOST = 64;

  private CredentialHistory() {}

  /** Whatever is damaged, or another authority's, is left out. */
  public static List<Credential> load(Path directory, Authority authority) {
    return linesIn(directory).stream().flatMap(line -> check(line, authority).stream()).toList();
  }

  public static synchronized void add(Path directory, Credential held) throws CredentialException {
    List<String> lines = new ArrayList<>(linesIn(directory));
    String line = Base64.getEncoder().encodeToString(held.encode());
    if (!lines.contains(line)) {
      lines.add(line);
      String text =
          lines.stream()
              .skip(Math.max(0, lines.size() - MOST))
              .collect(Collectors.joining("\n", "", "\n"));
      TextFiles.write(directory.resolve(FILE), text, TextFiles.PUBLIC);
    }
  }

  private static List<String> linesIn(Path directory) {
    try {
      return TextFiles.read(directory.resolve(FILE), 2 * MOST * Credential.MAX_BYTES)
          .lines()
          .toList();
    } catch (CredentialException absentOrDamaged) {
      return List.of();
    }
  }

  private static Optional<Credential> check(String line, Authority authority) {
    try {
      return authority.check(Base64.getDecoder().decode(line.strip()));
    } catch (IllegalArgumentException notBase64) {
      return Optional.empty();
    }
  }
}

package harrow.crypto;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * Tells an authority whether its ledger is the very file that it last wrote. A copy may be old, and
 * cannot know which generations were signed after it was made. So it goes on from beyond them all,
 * by the clock, as a DNS zone's serial does. See journal/restored-authorities.md.
 */
final class LedgerOrigin {
  private static final String FILE = "origin";
  private static final String ORIGINAL = "harrow-origin-1 original ";
  private static final String COPY = "harrow-origin-1 copy ";
  private static final int MAX_BYTES = 256;
  private static final Instant EPOCH = Instant.parse("2025-01-01T00:00:00Z");

  /** Nobody revokes one name this often, and the ledger's nine digits last for seventy years. */
  private static final Duration BLOCK_TIME = Duration.ofMinutes(5);

  /** A clock that is far ahead must leave generations for later. */
  private static final int LAST_BLOCK = 8_000_000;

  /** With a clock that is far behind, a copy still outruns so many revocations of a name. */
  private static final int LEAST_LEAP_BLOCKS = 100;

  private LedgerOrigin() {}

  /** The least generation that may be signed from now on, which is 0 for an original. */
  static int floorOf(Path ledger, CertificateAuthority ca, Instant now) {
    String noted = read(ledger.resolveSibling(FILE));
    int floor =
        noted.matches(COPY + "\\d{1,9}") ? Integer.parseInt(noted.substring(COPY.length())) : 0;
    // A deputy is meant to be carried off, and its warrants leave no room for a leap.
    if (ca.isDeputy() || (!noted.isEmpty() && noted.equals(markOf(ledger)))) {
      return floor;
    }
    if (floor == 0) {
      int highest =
          ca.ledger().values().stream()
              .mapToInt(CertificateAuthority.Entry::generation)
              .max()
              .orElse(0);
      floor = (highest / Credential.BLOCK + LEAST_LEAP_BLOCKS) * Credential.BLOCK;
    }
    int block = Math.clamp(Duration.between(EPOCH, now).dividedBy(BLOCK_TIME), 0, LAST_BLOCK);
    return Math.clamp(floor, block * Credential.BLOCK, LAST_BLOCK * Credential.BLOCK);
  }

  /** That ledger has just been written. */
  static void note(Path ledger, int floor) {
    try {
      TextFiles.write(
          ledger.resolveSibling(FILE),
          (floor > 0 ? COPY + floor : markOf(ledger)) + "\n",
          TextFiles.PUBLIC);
    } catch (CredentialException _) {
      // It then passes for a copy, which is always safe.
    }
  }

  private static String read(Path file) {
    try {
      return TextFiles.read(file, MAX_BYTES).strip();
    } catch (CredentialException absent) {
      return "";
    }
  }

  /** No tool that copies or restores a file can keep its time of change. */
  private static String markOf(Path ledger) {
    try {
      return ORIGINAL
          + Files.getAttribute(ledger, "unix:ino")
          + " "
          + Files.getAttribute(ledger, "unix:ctime");
    } catch (IOException | UnsupportedOperationException unknown) {
      return "";
    }
  }
}

package harrow.crypto;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What an authority must assume of its other copies, whose signatures its ledger lacks. See
 * journal/restored-authorities.md.
 *
 * @param present no other copy has signed this generation or a later one, if the clocks were right
 * @param floor the present when this ledger was found to be a copy, or 0
 * @param usedAt the time of the latest command
 * @param isGuess whether it is a copy whose clock is plainly slow. A guess serves for one command.
 */
record LedgerOrigin(int present, int floor, Instant usedAt, boolean isGuess) {
  /** Of an authority that was never on a disk, and so has no copies. */
  static final LedgerOrigin UNSAVED = withoutClock(0);

  private static final String FILE = "origin";
  private static final String HEAD = "harrow-origin-2 ";
  private static final Pattern LINE =
      Pattern.compile(HEAD + "(\\d{1,9}) (\\d{1,9}) (\\d{1,15}) ?.*");
  private static final Pattern FORMER_LINE = Pattern.compile("harrow-origin-1 copy (\\d{1,9})");
  private static final int MAX_BYTES = 256;

  /** While the floor is ahead of the clock, a copy outruns a hundred revocations of a name. */
  private static final int BLIND_LEAP = 100 * Credential.BLOCK;

  static LedgerOrigin withoutClock(int floor) {
    return new LedgerOrigin(floor, floor, Instant.EPOCH, false);
  }

  /** A deputy's stays as it was appointed, since its warrants leave no room to follow a clock. */
  static LedgerOrigin asNoted(Path ledger) {
    String text = read(ledger.resolveSibling(FILE));
    Matcher line = LINE.matcher(text);
    Matcher former = FORMER_LINE.matcher(text);
    return line.matches()
        ? new LedgerOrigin(
            Integer.parseInt(line.group(1)),
            Integer.parseInt(line.group(2)),
            Instant.ofEpochMilli(Long.parseLong(line.group(3))),
            false)
        : withoutClock(former.matches() ? Integer.parseInt(former.group(1)) : 0);
  }

  /** For a command of the authority's that begins now. */
  static LedgerOrigin load(Path ledger, GenerationClock clock, Instant now) {
    LedgerOrigin noted = asNoted(ledger);
    String mark = markOf(ledger);
    boolean isCopy = mark.isEmpty() || !read(ledger.resolveSibling(FILE)).endsWith(" " + mark);
    Instant latest = noted.usedAt.isAfter(clock.born()) ? noted.usedAt : clock.born();
    boolean isGuess = isCopy && now.isBefore(latest);
    // A slow clock cannot say how old a backup is. Its error is the only measure.
    Instant time =
        isGuess ? latest.plus(Duration.between(now, latest)) : clock.awaitFreshBlock(now);
    int byClock = clock.generationAt(time);
    int present = byClock >= noted.floor ? byClock : noted.floor + (isCopy ? BLIND_LEAP : 0);
    return new LedgerOrigin(present, isCopy ? present : noted.floor, time, isGuess);
  }

  /** That ledger has just been written. */
  void save(Path ledger) {
    try {
      TextFiles.write(
          ledger.resolveSibling(FILE),
          HEAD + "%s %s %s %s\n".formatted(present, floor, usedAt.toEpochMilli(), markOf(ledger)),
          TextFiles.PUBLIC);
    } catch (CredentialException _) {
      // It then passes for a copy.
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
      return Files.getAttribute(ledger, "unix:ino")
          + " "
          + Files.getAttribute(ledger, "unix:ctime");
    } catch (IOException | UnsupportedOperationException unknown) {
      return "";
    }
  }
}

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
 * @param usedAt the time of the latest command
 * @param floor the clock's generation when this ledger was found to be a copy, or 0
 */
record LedgerOrigin(GenerationClock clock, Instant usedAt, int floor) {
  /** Of an authority that was never on a disk, and so has no copies. */
  static final LedgerOrigin UNSAVED = withoutClock(0);

  private static final String FILE = "origin";
  private static final String HEAD = "harrow-origin-2 ";
  private static final Pattern LINE =
      Pattern.compile(HEAD + "(\\d{1,15}) (\\d{1,15}) (\\d{1,9}) ?(.*)");
  private static final Pattern FORMER_LINE = Pattern.compile("harrow-origin-1 copy (\\d{1,9})");
  private static final int MAX_BYTES = 256;

  /** While the floor is ahead of the clock, a copy outruns a hundred revocations of a name. */
  private static final int BLIND_LEAP = 100 * Credential.BLOCK;

  /** As for a deputy, whose warrants leave it no room to follow one. */
  static LedgerOrigin withoutClock(int floor) {
    return new LedgerOrigin(GenerationClock.OF_UNKNOWN_AGE, Instant.EPOCH, floor);
  }

  /** No other copy has signed this generation or a later one, if the clocks were right. */
  int present() {
    return usedAt.equals(Instant.EPOCH) ? floor : Math.max(floor, clock.generationAt(usedAt));
  }

  /** For a command that begins now. */
  static LedgerOrigin load(Path ledger, boolean isDeputy, Instant now) {
    String text = read(ledger.resolveSibling(FILE));
    Matcher line = LINE.matcher(text);
    Matcher former = FORMER_LINE.matcher(text);
    LedgerOrigin noted = UNSAVED;
    if (line.matches()) {
      noted =
          new LedgerOrigin(
              new GenerationClock(Instant.ofEpochMilli(Long.parseLong(line.group(1)))),
              Instant.ofEpochMilli(Long.parseLong(line.group(2))),
              Integer.parseInt(line.group(3)));
    } else if (former.matches()) {
      noted = withoutClock(Integer.parseInt(former.group(1)));
    }
    String mark = markOf(ledger);
    return isDeputy
        ? withoutClock(noted.floor)
        : noted.usedAgain(now, mark.isEmpty() || !text.endsWith(" " + mark));
  }

  private LedgerOrigin usedAgain(Instant now, boolean isCopy) {
    Instant time = clock.awaitFreshBlock(now.isAfter(clock.born()) ? now : clock.born());
    if (!isCopy) {
      return new LedgerOrigin(clock, time, floor);
    }
    // A clock that is plainly slow cannot say how old a backup is. Its error is the only measure.
    Instant latest = usedAt.isAfter(clock.born()) ? usedAt : clock.born();
    int byClock =
        clock.generationAt(
            now.isBefore(latest) ? latest.plus(Duration.between(now, latest)) : time);
    return new LedgerOrigin(clock, time, byClock >= floor ? byClock : floor + BLIND_LEAP);
  }

  /** That ledger has just been written. A new authority's clock starts now. */
  void save(Path ledger, Instant now) {
    Instant born = (equals(UNSAVED) ? GenerationClock.startedAt(now) : clock).born();
    try {
      TextFiles.write(
          ledger.resolveSibling(FILE),
          HEAD
              + "%s %s %s %s\n"
                  .formatted(born.toEpochMilli(), usedAt.toEpochMilli(), floor, markOf(ledger)),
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
      return Files.getAttribute(ledger, "unix:ino")
          + " "
          + Files.getAttribute(ledger, "unix:ctime");
    } catch (IOException | UnsupportedOperationException unknown) {
      return "";
    }
  }
}

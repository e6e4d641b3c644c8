package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Types each {@code name$} line of the README on that laptop, and expects what the README shows.
 */
public class WalkThroughIT {
  private static final Pattern STEP =
      Pattern.compile("(?m)^(ana|ben|cho)\\$ (.*)\\n((?:(?!```|\\w+\\$ ).*\\n)*)");
  private static final Pattern VARYING =
      Pattern.compile(
          "\\b[0-9a-f]{6}(?:-[0-9a-f]{6}){3}\\b|[0-9.]+ ms|\\d+s (?:ago|old)|\\d\\d:\\d\\d:\\d\\d|\u2026| +");

  @Test
  void theReadmeWorksAsWritten(@TempDir Path dir) throws IOException {
    walkThrough(dir, Field.ROOT);
  }

  /** Takes the directory in which the laptops find {@code harrow}. */
  public static void walkThrough(Path dir, Path bin) throws IOException {
    walkThrough(dir, bin, Files.readString(Field.ROOT.resolve("README.md")));
  }

  /** The same for any page that is written in that way. */
  static void walkThrough(Path dir, Path bin, String page) throws IOException {
    List<MatchResult> steps = STEP.matcher(page).results().toList();
    assertThat(steps).hasSizeGreaterThan(10);
    try (Field field = new Field(dir, bin)) {
      for (MatchResult step : steps) {
        Laptop laptop =
            field.laptops().stream().filter(l -> l.name.equals(step.group(1))).findAny().get();
        List<String> shown = step.group(3).lines().filter(line -> !line.isBlank()).toList();
        follow(field, laptop, step.group(2), shown.stream().map(WalkThroughIT::regex).toList());
      }
    }
  }

  private static void follow(Field field, Laptop laptop, String command, List<String> shown)
      throws IOException {
    if (command.equals("# walk out of range")) {
      field.isolate(laptop);
    } else if (command.equals("# come back")) {
      field.heal();
    } else if (command.endsWith("&")) {
      Job job = laptop.start(command.substring(0, command.length() - 1));
      shown.forEach(job::shows);
    } else if (command.matches("harrow (status.*|fleet.*|assign)")) {
      // A person looks again while the group is still changing.
      Job[] last = new Job[1];
      Job.until(
          () -> showsAll(last[0] = laptop.start(command), shown), () -> shown + " from " + last[0]);
    } else if (command.startsWith("harrow chat")) {
      Job chat = laptop.start("script -qec 'stty cols 120 rows 30; " + command + "' /dev/null");
      chat.shows("You are in").type("hello\r").shows("stable: reached all 3").type("\4").succeeds();
    } else {
      Job job = laptop.start(command);
      job.exit();
      assertThat(showsAll(job, shown)).as(() -> shown + " from " + job).isTrue();
      // netcheck exits with 1 if it has found something, and pub if nobody has heard.
      boolean fails = job.out().contains("no answer") || job.out().contains("you are alone");
      boolean waits = job.out().contains(": waiting for ");
      assertThat(job.exit()).as(job::toString).isEqualTo(fails ? 1 : waits ? 3 : 0);
    }
  }

  private static boolean showsAll(Job job, List<String> lines) {
    job.exit();
    return lines.stream()
        .allMatch(line -> Pattern.compile(line).matcher(job.out() + job.err()).find());
  }

  /** Keys, times, the widths of columns and whatever an ellipsis stands for may differ. */
  private static String regex(String line) {
    return List.of(VARYING.splitWithDelimiters(line, -1)).stream()
        .map(part ->
            !VARYING.matcher(part).matches() ? Pattern.quote(part) : part.isBlank() ? " +" : ".*")
        .collect(Collectors.joining());
  }
}

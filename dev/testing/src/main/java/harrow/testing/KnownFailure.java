package harrow.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How an open bug fails a test.
 *
 * @param failsWith a regular expression that is found in the message of the failed assertion
 * @param rate as it was measured, or null if the bug fails every draw
 */
record KnownFailure(String bug, String failsWith, @Nullable Rate rate) {
  /** Reads lines of {@code TEST FAILED/DRAWS BUG EXPRESSION}, and returns them by test. */
  static Map<String, KnownFailure> read(Path file) throws IOException {
    Map<String, KnownFailure> byTest = new HashMap<>();
    for (String line : Files.readAllLines(file)) {
      if (!line.isBlank() && !line.startsWith("#")) {
        String[] words = line.split("[ /]+", 5);
        Rate rate = new Rate(Integer.parseInt(words[1]), Integer.parseInt(words[2]));
        byTest.put(words[0], new KnownFailure(words[3], words[4], rate));
      }
    }
    return byTest;
  }

  /** No bug explains an exception, or a breach of safety. */
  boolean explains(Throwable failure) {
    return failure instanceof AssertionError
        && Pattern.compile(failsWith).matcher(String.valueOf(failure.getMessage())).find();
  }

  /** {@code ./harrow test} counts these lines. */
  void announce() {
    System.out.println("expected to fail, and did: " + bug);
  }

  AssertionError noLongerShows() {
    return new AssertionError(
        bug + " no longer shows here: take away its mark or line, and its defect");
  }
}

package harrow.lab.scenario;

import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;

/**
 * Glob patterns over names.
 *
 * @param key where the file gives them, for error messages
 */
public record Selector(String key, List<String> patterns) {
  /** The positions of the names that match. Every pattern must match at least one. */
  public BitSet select(List<String> names) {
    BitSet chosen = new BitSet();
    for (String pattern : patterns) {
      // An event may ask this of thousands of names twice a second.
      if (pattern.equals("*") && !names.isEmpty()) {
        chosen.set(0, names.size());
        continue;
      }
      PathMatcher glob = compile(pattern);
      int[] matches =
          IntStream.range(0, names.size())
              .filter(i -> glob.matches(Path.of(names.get(i))))
              .toArray();
      if (matches.length == 0) {
        throw new ScenarioException(key, "\"" + pattern + "\" matches nothing");
      }
      Arrays.stream(matches).forEach(chosen::set);
    }
    return chosen;
  }

  private PathMatcher compile(String pattern) {
    try {
      return FileSystems.getDefault().getPathMatcher("glob:" + pattern);
    } catch (PatternSyntaxException e) {
      throw new ScenarioException(key, "\"" + pattern + "\" is not a glob pattern");
    }
  }
}

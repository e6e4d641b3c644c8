package harrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A property that works on the JVM may do nothing in the native program, so each is listed. */
class PropertiesTest {
  private static final Path ROOT = Path.of("..");

  private static final List<String> NATIVE =
      List.of(
          "crypto/src/main",
          "protocol/src/main",
          "store/src/main",
          "node/src/main",
          "client/src/main",
          "cli/src/main/java/harrow/cli/front",
          "cli/src/main/java/harrow/cli/inspect",
          "cli/src/main/java/harrow/cli/talk");

  private static final Pattern USE =
      Pattern.compile(
          "(?:(?:System|Security)\\.[gs]etProperty|Boolean\\.getBoolean|Integer\\.getInteger|Long\\.getLong)"
              + "\\(\\s*([^,)]+)");

  @Test
  void theManualListsEveryPropertyThatTheNativeVerbsUse() throws IOException {
    Set<String> used = new TreeSet<>();
    for (String folder : NATIVE) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(folder))) {
        for (Path file : files.filter(each -> each.toString().endsWith(".java")).toList()) {
          USE.matcher(Files.readString(file))
              .results()
              .forEach(use -> used.add(use.group(1).replace('"', '`')));
        }
      }
    }

    assertThat(used).contains("`user.home`");
    assertThat(Files.readString(ROOT.resolve("docs/native.md"))).contains(used);
  }
}

package harrow.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The groups that the node's settings named when it last read them. That tells a leave which came
 * after the naming, and should stand, from a naming which came after the leave.
 */
public final class NamedGroups {
  private final Path file;
  private final Consumer<String> warn;
  private volatile Set<String> names;

  public NamedGroups(Path state, Consumer<String> warn) {
    file = state.resolve("groups");
    this.warn = warn;
    names = read(file);
  }

  public boolean has(String group) {
    return names.contains(group);
  }

  /** Returns at once, since the disk may hang. */
  public void replace(List<String> groups) {
    Set<String> latest = Set.copyOf(groups);
    if (!latest.equals(names)) {
      names = latest;
      Thread.ofPlatform().name("named-groups").daemon().start(this::write);
    }
  }

  private static Set<String> read(Path file) {
    try {
      return Set.copyOf(Files.readAllLines(file, UTF_8));
    } catch (IOException _) {
      // Then every group counts as newly named, and is joined.
      return Set.of();
    }
  }

  private synchronized void write() {
    try {
      Path draft = Files.write(file.resolveSibling("groups.new"), names, UTF_8);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      warn.accept(
          "cannot save which groups the settings name, so a restart may undo a leave: " + e);
    }
  }
}

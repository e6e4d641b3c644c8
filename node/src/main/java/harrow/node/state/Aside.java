package harrow.node.state;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Where a file that the node has not read is kept, lest a save replace it. */
final class Aside {
  private Aside() {}

  /** The file, and then all that were set aside from there. */
  static List<Path> with(Path file) {
    // Any of them may have been deleted, so their numbers can have gaps.
    String[] names =
        file.resolveSibling(".").toFile().list((_, name) -> name.startsWith(prefix(file)));
    Stream<String> found = names == null ? Stream.empty() : Stream.of(names).sorted();
    return Stream.concat(Stream.of(file), found.map(file::resolveSibling)).toList();
  }

  static Path vacant(Path file) {
    int number = 1;
    while (Files.exists(file.resolveSibling(prefix(file) + number), NOFOLLOW_LINKS)) {
      number++;
    }
    return file.resolveSibling(prefix(file) + number);
  }

  private static String prefix(Path file) {
    return file.getFileName() + ".unread.";
  }
}

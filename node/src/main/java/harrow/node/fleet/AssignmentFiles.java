package harrow.node.fleet;

import harrow.crypto.Authority;
import harrow.crypto.Credential;
import harrow.crypto.CredentialException;
import harrow.crypto.Identity;
import harrow.crypto.SavedText;
import harrow.crypto.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps a device's assignments in its state directory and, like its revocations, in a spare place.
 * So an old or empty state directory undoes none.
 */
public final class AssignmentFiles {
  /** What the state directory has, and what all places have together. */
  public record Found(Assignments inState, Assignments all) {
    public static final Found NOTHING = new Found(Assignments.NONE, Assignments.NONE);
  }

  private static final String NAME = "assigned";

  private final List<Path> files;
  private final Identity identity;
  private final Consumer<String> warn;

  /** Of the spare places, all are read and the first is written. */
  public AssignmentFiles(Path state, List<Path> spares, Identity identity, Consumer<String> warn) {
    files = Stream.concat(Stream.of(state), spares.stream()).map(at -> at.resolve(NAME)).toList();
    this.identity = identity;
    this.warn = warn;
  }

  /** What a damaged copy held is in the other, or is obeyed again from the store. */
  public Found load() {
    List<Assignments> copies =
        files.stream()
            .map(file -> read(file, identity.name(), identity.authority(), warn))
            .toList();
    return new Found(copies.getFirst(), copies.stream().reduce(Assignments.NONE, Assignments::and));
  }

  /** The later of that credential and any that a copy in these places was sent for its device. */
  public static Credential latestOf(Credential installed, List<Path> places, Authority authority) {
    return places.stream()
        .map(place -> read(place.resolve(NAME), installed.name(), authority, _ -> {}))
        .flatMap(copy -> copy.credential().stream())
        .filter(sent -> sent.isLaterOfSameDevice(installed))
        .max(Credential.BY_RANK)
        .orElse(installed);
  }

  private static Assignments read(
      Path file, String device, Authority authority, Consumer<String> warn) {
    try {
      return Files.notExists(file)
          ? Assignments.NONE
          : Assignments.parse(SavedText.read(file), device, authority)
              .orElseThrow(() -> new IOException(file + " is damaged, or another device's"));
    } catch (IOException e) {
      warn.accept("a copy of the assignments is ignored: " + e.getMessage());
      return Assignments.NONE;
    }
  }

  /** Returns once the state directory's copy is synced. The node can do without the other. */
  public void save(Assignments assignments) throws CredentialException {
    String text = assignments.text(identity.name());
    TextFiles.writePrivate(files.getFirst(), text);
    try {
      if (files.size() > 1) {
        TextFiles.writePrivate(files.get(1), text);
      }
    } catch (CredentialException e) {
      warn.accept("the assignments have no second copy: " + e.getMessage());
    }
  }
}

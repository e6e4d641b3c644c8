package harrow.cli.ca;

import harrow.crypto.Passphrase;
import harrow.crypto.SavedText;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Passphrases come from the terminal or a file, never from arguments, which all users can see. */
final class Passphrases {
  /** The passphrase that a key has. */
  static final class Current implements Passphrase.Source {
    @Option(
        names = "--passphrase-file",
        paramLabel = "FILE",
        description = "Read CA_DIR's passphrase from there, instead of asking.")
    private @Nullable Path file;

    @Override
    public Passphrase ask() throws IOException {
      return new Passphrase(
          file == null ? prompt("Passphrase: ", "--passphrase-file") : read(file));
    }
  }

  /** The passphrase that a key is to get. */
  static final class New {
    // It makes a stolen copy of the key useless. It is off because a forgotten passphrase cannot be
    // recovered, and scripts have no terminal. Turn it on for any key that travels. See
    // journal/deputies.md.
    @Option(names = "--lock", description = "Ask for a passphrase to lock the key with.")
    private boolean lock;

    @Option(
        names = "--new-passphrase-file",
        paramLabel = "FILE",
        description = "Lock the key with the passphrase in there.")
    private @Nullable Path file;

    boolean isWanted() {
      return lock || file != null;
    }

    Optional<Passphrase> ifWanted() throws IOException {
      return isWanted() ? Optional.of(ask()) : Optional.empty();
    }

    Passphrase ask() throws IOException {
      if (file != null) {
        return new Passphrase(read(file));
      }
      String typed = prompt("New passphrase: ", "--new-passphrase-file");
      if (!typed.equals(prompt("The same again: ", "--new-passphrase-file"))) {
        throw new IOException("the two passphrases differ, and nothing was changed");
      }
      return new Passphrase(typed);
    }
  }

  private Passphrases() {}

  private static String read(Path file) throws IOException {
    String text = SavedText.read(file).strip();
    if (text.lines().count() != 1) {
      throw new IOException(file + " must hold the passphrase alone, on one line");
    }
    return text;
  }

  private static String prompt(String question, String option) throws IOException {
    if (System.console() instanceof Console terminal
        && terminal.readPassword("%s", question) instanceof char[] typed) {
      return new String(typed);
    }
    throw new IOException("a passphrase is needed: type it at a terminal, or give " + option);
  }
}

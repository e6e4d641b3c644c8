package harrow.cli.ca;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import java.nio.file.attribute.UserPrincipalNotFoundException;
import java.util.List;

/** The node that the Debian package installs. */
final class Service {
  static final Path DIRECTORY = Path.of("/etc/harrow");

  /** Its state directory, and the place of its second copies. */
  static final List<Path> DATA = List.of(Path.of("/var/lib/harrow"), Path.of("/var/cache/harrow"));

  private static final String NAME = "harrow";

  private Service() {}

  /** The account that it runs as. Fails unless this user can install its files. */
  static UserPrincipal account() throws IOException {
    if (!Files.isDirectory(DIRECTORY)) {
      throw new IOException("there is no " + DIRECTORY + ": install the package, or give --to");
    } else if (!Files.isWritable(DIRECTORY)) {
      throw new IOException("cannot write to " + DIRECTORY + ": use sudo, or give --to");
    }
    try {
      return DIRECTORY.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(NAME);
    } catch (UserPrincipalNotFoundException e) {
      throw new IOException(
          "there is no account " + NAME + ": install the package, or give --to", e);
    }
  }

  /** The account may have put a link there, and must not be given what that leads to. */
  static void give(Path path, UserPrincipal account) throws IOException {
    Files.getFileAttributeView(path, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
        .setOwner(account);
  }

  /** Returns false where systemd does not run, as in a container or an image that is being made. */
  static boolean restart() throws IOException {
    if (!Files.isDirectory(Path.of("/run/systemd/system"))) {
      return false;
    }
    systemctl("enable");
    systemctl("restart");
    return true;
  }

  private static void systemctl(String verb) throws IOException {
    Process process = new ProcessBuilder("systemctl", verb, NAME).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(
          "the files are in place, but `systemctl %s %s` failed: %s".formatted(verb, NAME, said));
    }
  }
}

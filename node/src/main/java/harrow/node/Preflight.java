package harrow.node;

import harrow.crypto.Suites;
import harrow.node.settings.DefaultPaths;
import harrow.node.settings.Settings;
import harrow.node.socket.SocketFile;
import harrow.node.state.StateDirectory;
import harrow.node.store.StoreDirectory;
import harrow.node.trouble.Trouble;
import harrow.node.udp.Interfaces;
import harrow.node.udp.UdpPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What a start on this machine would refuse, or warn of. It changes no file. */
public final class Preflight {
  /** Systemd makes these as the service starts, with rights that the node's own account lacks. */
  private static final Set<Path> OF_THE_SERVICE =
      Set.of(Path.of("/run/harrow"), Path.of("/var/lib/harrow"));

  private Preflight() {}

  /** Those that last as long as the process. */
  public static List<Trouble> troubles(Settings settings) {
    return Stream.concat(
            settings.troubles().stream(),
            Suites.slowness().map(text -> new Trouble(Trouble.Cause.CIPHER, text)).stream())
        .toList();
  }

  /**
   * Throws what a start would. A node that holds the state directory is taken for the one that is
   * to be restarted, which will give up its port and its socket.
   */
  public static void check(Settings settings, boolean abandonsStore, Consumer<String> warn)
      throws IOException {
    requireRoom(settings.state(), "cannot make the state directory " + settings.state(), warn);
    boolean isRunning = StateDirectory.isInUse(settings.state());
    if (isRunning) {
      warn.accept("a node is running with this state, so whether the port is free is not checked");
    } else {
      UdpPort.check(settings.listen(), settings.zones());
    }
    if (!abandonsStore) {
      StoreDirectory.admit(settings.state(), settings.identity(), false, warn);
    }
    Path directory = settings.socket().toAbsolutePath().resolveSibling("");
    if (!isLeftToTheService(directory)) {
      SocketFile.check(settings.socket(), DefaultPaths.nearestExisting(directory), isRunning);
    }
    try {
      Interfaces.require(settings.listen());
    } catch (IOException e) {
      warn.accept(e.getMessage() + "; a node would wait for it");
    }
    try {
      if (settings.metrics().isPresent()) {
        Interfaces.require(Settings.local(settings.metrics().get()));
      }
    } catch (IOException e) {
      warn.accept(e.getMessage() + "; a node would run without metrics meanwhile");
    }
    settings.checkPeerNames(warn);
  }

  /** A node runs on a disk that takes nothing, but not with a path that a person must mend. */
  private static void requireRoom(Path state, String refusal, Consumer<String> warn)
      throws IOException {
    Path found = DefaultPaths.nearestExisting(state);
    boolean exists = found.equals(state.toAbsolutePath());
    if (isLeftToTheService(state) || (Files.isDirectory(found) && Files.isWritable(found))) {
      return;
    }
    if (!Files.isDirectory(found)) {
      throw new IOException(refusal + ": a file is there");
    } else if (!exists && !Files.getFileStore(found).isReadOnly()) {
      throw new IOException(refusal + ": permission denied");
    }
    warn.accept("cannot write to " + found + ", so a node would save nothing");
  }

  private static boolean isLeftToTheService(Path directory) {
    return OF_THE_SERVICE.contains(directory) && !Files.exists(directory);
  }
}

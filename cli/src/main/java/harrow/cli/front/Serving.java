package harrow.cli.front;

import harrow.node.Spool;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;

/** How the verbs that serve a port on a node's behalf begin. */
public final class Serving {
  /** Connects to the node. */
  public interface Attempt<T> {
    T make() throws IOException, InterruptedException;
  }

  private static final Duration REDIAL = Duration.ofMillis(250);

  private Serving() {}

  /** Reads the value of {@code --listen}. */
  public static InetSocketAddress address(String listen, String example) {
    int colon = listen.lastIndexOf(':');
    if (colon > 0 && listen.substring(colon + 1).matches("\\d{1,5}")) {
      int port = Integer.parseInt(listen.substring(colon + 1));
      InetSocketAddress address = new InetSocketAddress(listen.substring(0, colon), port);
      if (!address.isUnresolved()) {
        return address;
      }
    }
    throw new IllegalArgumentException("--listen takes IP:PORT, such as " + example);
  }

  /** Tries until there is a node, and says once that it is waiting. */
  public static <T> T awaitNode(Attempt<T> attempt, Spool log)
      throws IOException, InterruptedException {
    for (boolean said = false; ; said = true) {
      try {
        return attempt.make();
      } catch (IOException e) {
        // A socket that may not be opened, or a port that is taken, will not mend itself.
        if (!String.valueOf(e.getMessage()).matches("(no node is running|no greeting) .*")) {
          throw e;
        }
        if (!said) {
          log.println("waiting, since " + e.getMessage());
        }
      }
      Thread.sleep(REDIAL);
    }
  }
}

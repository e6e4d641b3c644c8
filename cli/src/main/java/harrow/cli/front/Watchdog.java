package harrow.cli.front;

import harrow.client.Client;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Ends a command whose node is frozen. It asks for greetings on connections of its own, since the
 * command's may only be waiting for whoever reads its output.
 */
public final class Watchdog {
  private static final Duration REST = Duration.ofSeconds(2);

  private static volatile boolean ownsProcess;

  private Watchdog() {}

  /** Until this, commands run within another program, which is not theirs to end. */
  public static void allow() {
    ownsProcess = true;
  }

  /** The node has the time that any greeting has, or that patience if it is longer. */
  public static void watch(Path socket, Duration patience) {
    if (ownsProcess) {
      Thread.ofPlatform().daemon().name("watchdog").start(() -> endOnSilence(socket, patience));
    }
  }

  private static void endOnSilence(Path socket, Duration patience) {
    try {
      for (long heardNs = System.nanoTime(); ; ) {
        Thread.sleep(REST);
        if (!isSilent(socket)) {
          heardNs = System.nanoTime();
        } else if (Duration.ofNanos(System.nanoTime() - heardNs).compareTo(patience) > 0) {
          System.err.println("harrow: the node is not answering, and may yet do what it was asked");
          System.exit(1);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A command hears by itself of a node that has gone. */
  private static boolean isSilent(Path socket) {
    try (Client _ = Client.connect(socket, _ -> {})) {
      return false;
    } catch (IOException e) {
      return e.getCause() instanceof ClosedChannelException;
    }
  }
}

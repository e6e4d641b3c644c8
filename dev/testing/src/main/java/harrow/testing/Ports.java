package harrow.testing;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Ports for a server that is started later. One that the kernel chose could meanwhile go to any
 * socket of the machine, so these lie below its range, and each is claimed until this process ends.
 */
public final class Ports {
  private static final int FIRST = 20_000;
  private static final int COUNT = 5_000;

  /** A bound port, so far above the one that it claims, keeps other processes of tests off both. */
  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

  private Ports() {}

  /** Free for both UDP and TCP. */
  public static synchronized int claim() throws IOException {
    for (int port = FIRST; port < FIRST + COUNT; port++) {
      try {
        CLAIMS.add(new DatagramSocket(port + COUNT));
        new DatagramSocket(port).close();
        new ServerSocket(port).close();
        return port;
      } catch (BindException _) {
        // It is somebody else's.
      }
    }
    throw new IOException("no free port from " + FIRST);
  }
}

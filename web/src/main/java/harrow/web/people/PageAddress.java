package harrow.web.people;

import harrow.crypto.SavedText;
import harrow.crypto.TextFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

/** The address that people open. A server leaves it in its state directory, for invitations. */
public final class PageAddress {
  private static final String FILE = "url";

  private PageAddress() {}

  /** A server that listens everywhere is named by this machine's first local network. */
  public static String of(InetAddress listen, int port, boolean tls) throws IOException {
    String host = NetUtil.toAddressString(listen.isAnyLocalAddress() ? firstLocal() : listen);
    return (tls ? "https://" : "http://") + NetUtil.toSocketAddressString(host, port) + "/";
  }

  public static void save(Path state, String url) throws IOException {
    Path file = state.resolve(FILE);
    // So that a full disk does not stop a server from starting as it did before.
    if (Files.notExists(file) || !saved(state).equals(url)) {
      TextFiles.writePrivate(file, url + "\n");
    }
  }

  public static String saved(Path state) throws IOException {
    if (Files.notExists(state.resolve(FILE))) {
      throw new IOException(
          "no page has been served to a network from "
              + state
              + ": start `harrow web --listen 0.0.0.0:7443` first, or give --url");
    }
    return SavedText.read(state.resolve(FILE)).strip();
  }

  private static InetAddress firstLocal() throws IOException {
    var byIndex = Comparator.comparingInt(NetworkInterface::getIndex);
    for (NetworkInterface each : NetworkInterface.networkInterfaces().sorted(byIndex).toList()) {
      for (InetAddress address : each.inetAddresses().toList()) {
        if (each.isUp()
            && !each.isLoopback()
            && !each.isPointToPoint()
            && address instanceof Inet4Address) {
          return address;
        }
      }
    }
    return InetAddress.getLoopbackAddress();
  }
}

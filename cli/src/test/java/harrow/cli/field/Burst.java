package harrow.cli.field;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.node.udp.Addresses;
import harrow.node.udp.Interfaces;
import harrow.node.udp.UdpPort;
import harrow.node.udp.Zones;
import harrow.protocol.api.Address;
import java.io.IOException;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** A program that sends from a node's port on a laptop, and prints what the port has counted. */
final class Burst {
  private Burst() {}

  /** Takes an address, a length and a count for each burst. A datagram is "hello" and zeros. */
  static String command(String bursts) {
    return "%s --enable-native-access=ALL-UNNAMED --add-exports=java.base/sun.nio.ch=ALL-UNNAMED -cp %s %s %s"
        .formatted(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            System.getProperty("java.class.path"),
            Burst.class.getName(),
            bursts);
  }

  public static void main(String[] bursts) throws IOException {
    Address listen = Addresses.parse("0.0.0.0:7400");
    try (Selector selector = Selector.open();
        Interfaces interfaces = new Interfaces(listen);
        UdpPort port =
            UdpPort.bind(listen, Zones.in(List.of()), interfaces, selector, System.out::println)) {
      for (int i = 0; i < bursts.length; i += 3) {
        byte[] datagram = Arrays.copyOf("hello".getBytes(UTF_8), Integer.parseInt(bursts[i + 1]));
        for (int left = Integer.parseInt(bursts[i + 2]); left > 0; left--) {
          port.send(Addresses.parse(bursts[i]), datagram, datagram.length);
        }
      }
      System.out.println("unsent " + port.unsent());
    }
  }
}

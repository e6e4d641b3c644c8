package harrow.security.fuzz;

import static harrow.protocol.station.Agenda.MS;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.protocol.api.Address;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import java.util.List;

/**
 * Datagrams before decryption, to a node that has one session and one unanswered dial. None may
 * draw more bytes than it had. The node lasts for many inputs, so that its tables fill.
 */
public final class DatagramFuzzer {
  private static final int INPUTS_FOR_EACH_NODE = 20_000;
  private static final int BARE_HEADER_BYTES = 29;
  private static DatagramFuzzer current = new DatagramFuzzer();

  private final Mesh mesh = new Mesh(1);
  private final Host silent = mesh.start(mesh.enrol("silent", GROUP), "");
  private final Host peer = mesh.start(mesh.enrol("peer", GROUP), "");
  private final Host victim = mesh.start(mesh.enrol("victim", GROUP), "");
  private final List<Address> senders = List.of(silent.address(), peer.address(), Address.v4(9, 9));
  private int inputs;
  private long answerBytes;

  private DatagramFuzzer() {
    silent.freeze(true);
    mesh.runFor(100 * MS);
    mesh.eavesdrop(datagram -> answerBytes += datagram.bytes().length);
    mesh.split(List.of(victim));
  }

  public static void fuzzerTestOneInput(byte[] input) {
    if (current.inputs++ == INPUTS_FOR_EACH_NODE) {
      current = new DatagramFuzzer();
    }
    current.receive(input);
  }

  private void receive(byte[] input) {
    for (Address sender : senders) {
      answerBytes = 0;
      victim.engine().receive(mesh.nowUs() + inputs * 10 * MS, sender, input, input.length);
      // A cookie that echoes the dial is answered, once, by repeating the dial (S11).
      // A cookie or a refusal that echoes it from elsewhere is shorter than the bare header (S16).
      boolean terse = input.length > 0 && (input[0] == 3 || input[0] == 4);
      if (answerBytes > Math.max(input.length, terse ? BARE_HEADER_BYTES : 0)
          && !sender.equals(silent.address())) {
        throw new AssertionError(answerBytes + " bytes in answer to " + input.length);
      }
    }
  }
}

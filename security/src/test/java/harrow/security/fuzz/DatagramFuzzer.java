package harrow.security.fuzz;

import static harrow.protocol.station.Agenda.MS;
import static harrow.security.mesh.Mesh.GROUP;

import harrow.crypto.Authority;
import harrow.protocol.api.Address;
import harrow.protocol.session.Dials;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Datagrams before decryption, to a node that has one session and one unanswered dial. None may
 * draw more bytes than it had. The node lasts for many inputs, so that its tables fill.
 */
public final class DatagramFuzzer {
  private static final int INPUTS_FOR_EACH_NODE = 20_000;
  private static final int BARE_HEADER_BYTES = 29;
  private static final int COOKIE_BYTES = 17;
  private static final int NOISE_AT = 21;

  /** Up to the end of the hello's version. */
  private static final int LEAST_DIAL_BYTES = 91;

  private static DatagramFuzzer current = new DatagramFuzzer();

  private final Mesh mesh = new Mesh(1);
  private final Host silent = mesh.start(mesh.enrol("silent", GROUP), "");
  private final Host peer = mesh.start(mesh.enrol("peer", GROUP), "");
  private final Host victim = mesh.start(mesh.enrol("victim", GROUP), "");
  private final List<Address> senders = List.of(silent.address(), peer.address(), Address.v4(9, 9));

  /**
   * The echo of the bare header that each address was last sent. Returning it proves the address.
   */
  private final Map<Address, Long> followed = new HashMap<>();

  private int inputs;
  private int initiationBytes;
  private long answerBytes;

  private DatagramFuzzer() {
    silent.freeze(true);
    mesh.eavesdrop(datagram -> {
      if (datagram.from().equals(victim.address()) && datagram.bytes()[0] == 1) {
        initiationBytes = datagram.bytes().length;
      }
    });
    mesh.runFor(100 * MS);
    mesh.eavesdrop(datagram -> {
      answerBytes += datagram.bytes().length;
      if (datagram.bytes().length == BARE_HEADER_BYTES && datagram.bytes()[0] == 5) {
        followed.put(datagram.to(), ByteBuffer.wrap(datagram.bytes()).getLong(21));
      }
    });
    mesh.split(List.of(victim));
  }

  public static void fuzzerTestOneInput(byte[] input) {
    if (current.inputs++ == INPUTS_FOR_EACH_NODE) {
      current = new DatagramFuzzer();
    }
    current.receive(input);
    // No fuzzer finds a tag or a seal, so a dial is also sent as a revoked device could send it.
    Authority authority = current.victim.internals().station().identity.authority();
    if (input.length >= BARE_HEADER_BYTES && (input[0] == 1 || input[0] == 5)) {
      current.receive(Dials.repeat(authority, input, current.inputs));
    }
    if (input.length >= LEAST_DIAL_BYTES && input[0] == 1) {
      byte[] sealed = Dials.of(authority, Arrays.copyOfRange(input, NOISE_AT, input.length));
      current.receive(Dials.repeat(authority, sealed, -current.inputs));
    }
  }

  private void receive(byte[] input) {
    for (Address sender : senders) {
      answerBytes = 0;
      victim.engine().receive(mesh.nowUs() + inputs * 10 * MS, sender, input, input.length);
      boolean proves =
          input.length == COOKIE_BYTES
              && input[0] == 3
              && followed.remove(sender, ByteBuffer.wrap(input).getLong(1));
      // A cookie that echoes the dial is answered, once, by repeating the dial (S11).
      if (answerBytes > (proves ? initiationBytes : input.length)
          && !sender.equals(silent.address())) {
        throw new AssertionError(answerBytes + " bytes in answer to " + input.length);
      }
    }
  }
}

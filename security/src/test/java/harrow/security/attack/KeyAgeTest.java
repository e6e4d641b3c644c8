package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** K7 and S12: an attacker records a quiet group, and reads a member's memory later. */
class KeyAgeTest {
  private static final long MINUTE = 60 * SECOND;

  /** A transport packet's type, index and counter. */
  private static final int HEADER_BYTES = 7;

  private final Mesh mesh = new Mesh(5);
  private final List<Host> members = mesh.group("ana", "bo", "cy");
  private final Host victim = members.getLast();

  @Test
  void aViewsKeyIsRenewedWithinTheHourAndNotInItsFirstHalf() {
    for (int renewal = 0; renewal < 3; renewal++) {
      String key = victim.view(GROUP).keyId();
      mesh.runFor(30 * MINUTE);
      assertThat(victim.view(GROUP).keyId()).isEqualTo(key);
      List<String> before = victim.view(GROUP).members();
      victim.forgetEvents();

      mesh.await(30 * MINUTE, "a new key", () -> !victim.all(Event.View.class).isEmpty());
      assertThat(victim.view(GROUP).keyId()).isNotEqualTo(key);
      assertThat(victim.view(GROUP).cause()).isEqualTo("age");
      assertThat(victim.view(GROUP).movedWith()).isEqualTo(before);
    }
    assertThat(victim.count(Counter.LINKS_DOWN)).isZero();
  }

  @Test
  void memoryOpensNoPacketThatIsFourMinutesOld() {
    mesh.runFor(5 * SECOND);
    List<byte[]> tape = new ArrayList<>();
    mesh.eavesdrop(sent -> {
      if (sent.to().equals(victim.address())) {
        tape.add(sent.bytes());
      }
    });
    members.getFirst().send(GROUP, "soon forgotten");
    mesh.runFor(SECOND);
    mesh.eavesdrop(_ -> {});
    long handshakes = victim.count(Counter.HANDSHAKES);
    assertThat(tape).isNotEmpty().allMatch(this::memoryOpens);

    mesh.runFor(4 * MINUTE);
    assertThat(tape).noneMatch(this::memoryOpens);
    assertThat(victim.count(Counter.HANDSHAKES)).isEqualTo(handshakes);
  }

  private boolean memoryOpens(byte[] packet) {
    long counter = ByteBuffer.wrap(packet).getInt(HEADER_BYTES - Integer.BYTES);
    int sealed = packet.length - HEADER_BYTES;
    return victim.internals().receivingCiphers().stream()
        .anyMatch(cipher ->
            cipher.open(
                0,
                counter,
                packet,
                0,
                HEADER_BYTES,
                packet,
                HEADER_BYTES,
                sealed,
                new byte[sealed],
                0));
  }
}

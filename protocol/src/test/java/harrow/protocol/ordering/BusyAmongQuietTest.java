package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Send;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.testing.Draw;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** O8: one of sixty groups begins to carry 50 kB/s, on a wide path whose answers come late. */
class BusyAmongQuietTest {
  private static final int GROUPS = 60;
  private static final int MESSAGES = 50;

  private final Network network = new Network(1, Network.Weather.calm(30 * MS));
  private final List<Member> members = new ArrayList<>();

  @Test
  void itIsNotHeldToAnEqualShareUntilTheFirstComes() {
    form();
    send(members.getFirst(), 0, 8);
    network.run(SECOND);
    Member sequencer = members.get(members.get(0).heardUs < members.get(1).heardUs ? 0 : 1);
    Member other = members.get(1 - members.indexOf(sequencer));

    other.engine().throttle(network.nowUs(), "g0", true);
    for (int token = 1; token <= MESSAGES; token++) {
      send(sequencer, token, 1000);
      network.run(20 * MS);
    }

    assertThat(sequencer.delivered).isEqualTo(1 + MESSAGES);
  }

  private void form() {
    Entropy entropy = Entropy.seeded(Draw.seed(1));
    CertificateAuthority authority = CertificateAuthority.create(entropy);
    for (int i = 0; i < 2; i++) {
      Member member = new Member(Address.v4(10 << 24 | (i + 1), 7400));
      member.boot(
          new Engine.Settings(
              authority.issue("n" + i, List.of("*"), entropy),
              member.address(),
              "site" + i,
              members.stream().map(Member::address).toList(),
              List.of(),
              0,
              UplinkRate.declared(1_000_000),
              false,
              false),
          Entropy.seeded(entropy.nextLong()));
      for (int group = 0; group < GROUPS; group++) {
        member.engine().join(0, "g" + group);
      }
      members.add(member);
    }
    network.run(40 * SECOND);
  }

  private void send(Member sender, long token, int bytes) {
    Payload payload = new Payload(new byte[bytes], false);
    sender
        .engine()
        .send(network.nowUs(), "g0", new Send(token, 1, payload, 30_000, 0, Priority.NORMAL, ""));
  }

  private final class Member extends Node {
    int delivered;
    long heardUs;

    Member(Address address) {
      super(BusyAmongQuietTest.this.network, "", address);
    }

    @Override
    public void emit(Event event) {
      super.emit(event);
      if (event instanceof Event.Message) {
        heardUs = network.nowUs();
        delivered++;
      }
    }
  }
}

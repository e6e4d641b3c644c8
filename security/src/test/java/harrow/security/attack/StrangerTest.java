package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Result;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** L10: a stranger without a credential asks for cookies, 29 bytes at a time. */
class StrangerTest {
  private static final Address STRANGER = Address.v4(0x0b000001, 9);
  private static final long STEP_US = 20 * MS;

  private final Mesh mesh = new Mesh(1, 20 * MS);

  /** The junk comes from the local side, so that no cookie crosses the uplink. */
  @Test
  void sendsAndARevocationStillCrossAThinUplink() {
    List<Host> members = mesh.sites(2, 1, 10 * SECOND);
    Host victim = members.getFirst();
    new Implant(victim).thinUplink(mesh.nowUs(), 8_000);
    pester(List.of(victim), 5 * SECOND);

    victim.revoke(mesh.ca.revoke(mesh.enrol("thief", GROUP).name()).encode());
    victim.send(GROUP, "x");
    pester(List.of(victim), SECOND);

    assertThat(members.getLast().status().revoked()).containsExactly("thief");
    assertThat(victim.results()).singleElement().isInstanceOf(Result.Stable.class);
  }

  /** Only the best of the missing is probed whatever the budget says, and here it has crashed. */
  @Test
  void aHealIsStillFound() {
    List<Host> members = new ArrayList<>(mesh.sites(2, 3, 10 * SECOND));
    mesh.split(members.subList(0, 3));
    mesh.runFor(10 * SECOND);
    members.removeFirst().freeze(true);
    mesh.runFor(20 * SECOND);
    pester(members, 5 * SECOND);

    mesh.heal();
    pester(members, 10 * SECOND);

    assertThat(Mesh.shareView(GROUP, members)).isTrue();
  }

  /** A thousand packets a second at each. */
  private void pester(List<Host> victims, long forUs) {
    byte[] bareHeader = new byte[29];
    bareHeader[0] = 5;
    for (long us = 0; us < forUs; us += STEP_US) {
      for (Host victim : victims) {
        for (int i = 0; i < STEP_US / MS; i++) {
          mesh.inject(new Mesh.Datagram(STRANGER, victim.address(), bareHeader));
        }
      }
      mesh.runFor(STEP_US);
    }
  }
}

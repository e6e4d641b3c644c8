package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.CertificateAuthority.Kept;
import harrow.crypto.Identity;
import harrow.crypto.Revocation;
import harrow.crypto.Warrant;
import harrow.protocol.api.Status;
import harrow.testing.OpenBug;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R8: a deputy revokes ben, whom the authority keeps at that deputy's end. */
class DeputyEndTest {
  private final Mesh mesh = new Mesh(1);
  private final Host ana = mesh.start(mesh.enrol("ana", GROUP), "", GROUP).join(GROUP);
  private final Host cho = mesh.start(mesh.enrol("cho", GROUP), "").join(GROUP);
  private final Identity ben = mesh.enrol("ben", GROUP);
  private final CertificateAuthority north = appoint("ben");
  private final Kept kept = mesh.ca.keep(north.warrants().getFirst(), List.of(ben.credential()));

  @BeforeEach
  void meet() {
    mesh.awaitView(10 * SECOND, List.of(ana, cho));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEndUndoesNoRevocationThatANodeHasTaken(boolean acrossASplit) {
    if (acrossASplit) {
      mesh.split(List.of(cho));
    }
    cho.revoke(north.revoke("ben").encode());
    mesh.runFor(5 * SECOND);
    ana.revoke(kept.end().encode());
    mesh.heal();
    mesh.awaitView(30 * SECOND, List.of(ana, cho));
    mesh.runFor(5 * SECOND);
    ana.restart(ana.disk()).join(GROUP);

    Host thief = startBen();
    mesh.runFor(30 * SECOND);

    assertThat(Mesh.shareView(GROUP, List.of(ana, cho))).isTrue();
    assertThat(thief.status().peers()).map(Status.Peer::reach).contains(Status.Reach.REFUSES_US);
  }

  @Test
  void aNodeThatKnowsOfTheEndTakesNoMoreFromThatDeputy() {
    Host device = startBen();
    ana.revoke(kept.end().encode());
    mesh.runFor(5 * SECOND);
    byte[] late = north.revoke("ben").encode();
    byte[] batch = Revocation.batchOf(List.of(late, mesh.ca.revokeUnchecked("dan").encode()));

    assertThatThrownBy(() -> ana.revoke(late)).hasMessageContaining("has been ended");
    assertThatThrownBy(() -> cho.revoke(batch)).hasMessageContaining("has been ended");

    mesh.runFor(5 * SECOND);
    mesh.awaitView(10 * SECOND, List.of(ana, cho, device));
    assertThat(ana.status().revoked()).contains("dan");
  }

  @Test
  void butItDoesFromTheNextDeputy() {
    Host device = startBen();
    ana.revoke(kept.end().encode());
    mesh.awaitView(10 * SECOND, List.of(ana, cho, device));

    ana.revoke(appoint("ben").revoke("ben").encode());

    mesh.awaitView(10 * SECOND, List.of(ana, cho));
  }

  @Test
  @OpenBug(id = "B1600", failsWith = "a kept device")
  void anEndedDeputyShutsNobodyOutThroughANodeThatHasNotHeard() {
    Host device = startBen();
    mesh.split(List.of(cho));
    ana.revoke(kept.end().encode());
    mesh.runFor(10 * SECOND);

    cho.revoke(north.revoke("ben").encode());
    mesh.heal();
    mesh.runFor(30 * SECOND);

    assertThat(Mesh.shareView(GROUP, List.of(ana, cho, device))).as("a kept device is in").isTrue();
  }

  @Test
  void theEndOfALaterDeputyLeavesAnEarlierOneAbleToRevoke() {
    ana.revoke(endOfALaterDeputy());

    Throwable refusal = catchThrowable(() -> ana.revoke(north.revoke("ben").encode()));

    assertThat(refusal).as("the refusal of a deputy in office").isNull();
  }

  /** An authority that was restored from before north's end takes north to be in office. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butPutsNoneBackThatWasEnded(boolean laterEndComesFirst) {
    List<byte[]> ends = List.of(kept.end().encode(), endOfALaterDeputy());
    for (byte[] end : laterEndComesFirst ? ends.reversed() : ends) {
      ana.revoke(end);
      mesh.runFor(5 * SECOND);
    }
    ana.restart(ana.disk()).join(GROUP);
    Host newcomer = mesh.start(mesh.enrol("dan", GROUP), "").join(GROUP);
    mesh.runFor(10 * SECOND);

    byte[] stolen = north.revoke("ben").encode();
    for (Host host : List.of(ana, cho, newcomer)) {
      assertThatThrownBy(() -> host.revoke(stolen)).hasMessageContaining("has been ended");
    }
  }

  private byte[] endOfALaterDeputy() {
    Warrant later = appoint("ben").warrants().getFirst();
    int leaves = north.warrants().getFirst().lastGeneration();
    return mesh.ca.keep(later, List.of(ben.credential()), leaves).end().encode();
  }

  private CertificateAuthority appoint(String name) {
    return mesh.ca.appoint(List.of(name), List.of(GROUP), mesh.entropy);
  }

  private Host startBen() {
    return mesh.start(ben.under(kept.credential()), "").join(GROUP);
  }
}

package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.EarlierAuthority;
import harrow.crypto.Identity;
import harrow.protocol.Internals;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.ordering.View;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import harrow.testing.OpenBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name is issued again for another group. Its earlier credential may or may not be revoked. */
class ReissueTest {
  private final Mesh mesh = new Mesh(7);
  private final Identity earlier = mesh.enrol("eve", "medics");
  private final Host ana = mesh.start(mesh.enrol("ana", GROUP), "", GROUP).join(GROUP);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theEarlierKeyCannotSignInAGroupThatItWasNotGranted(boolean revoked) {
    assertNoForgery(startEve(revoked));
  }

  /** An authority that is restored from an old copy issues a generation twice. */
  @Test
  void notEvenIfBothAreOfOneGeneration() {
    Internals.forget(mesh.ca, "eve");

    assertNoForgery(startEve(false));
  }

  private void assertNoForgery(Host eve) {
    Host member = mesh.start(mesh.enrol("bo", GROUP), "").join(GROUP);
    mesh.awaitView(10 * SECOND, List.of(ana, member, eve));
    mesh.runFor(5 * SECOND);
    View view = new Implant(member).view(GROUP);
    int place = view.roster().indexOf("eve");
    byte[] signed = ImpersonationTest.firstMessage(view, place, earlier, "forged".getBytes(UTF_8));
    Submit submit = new Submit(view.id(), List.of(Implant.seal(view, place, 1, signed)));
    new Implant(member).say(ana, submit);
    mesh.runFor(SECOND);

    assertThat(ana.heard()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theEarlierKeyCannotKeepTheDeviceOut(boolean revoked) {
    mesh.start(earlier, "");
    mesh.runFor(5 * SECOND);

    mesh.awaitView(120 * SECOND, List.of(ana, startEve(revoked)));
  }

  /** Such pairs come from an older Harrow, or from an authority that was restored from a copy. */
  @Test
  void norIfBothAreOfOneGeneration() {
    Internals.forget(mesh.ca, "eve");

    theEarlierKeyCannotKeepTheDeviceOut(false);
  }

  /** The two are then alike in all that the node can see, and a name has one link. */
  @Test
  @OpenBug(id = "B135", failsWith = "not within .* one view")
  void norAtANodeThatIsInTheGroupsOfBoth() {
    Internals.forget(mesh.ca, "eve");
    ana.freeze(true);
    Host both = mesh.start(mesh.enrol("bo", GROUP, "medics"), "").join(GROUP).join("medics");
    mesh.start(earlier, "");
    mesh.runFor(5 * SECOND);

    mesh.awaitView(120 * SECOND, List.of(both, startEve(false)));
  }

  private Host startEve(boolean revoked) {
    if (revoked) {
      ana.revoke(EarlierAuthority.revoke(mesh.ca, "eve").encode());
    }
    return mesh.start(mesh.enrol("eve", GROUP), "").join(GROUP);
  }
}

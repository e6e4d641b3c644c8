package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Identity;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.station.Promised;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * L1: a name was issued again with more groups, and a copy of its key runs under the earlier
 * credential.
 */
class EarlierCredentialTest {
  private static final String OTHER = "ops-command";

  private Mesh mesh;
  private Identity earlier;
  private List<Host> members;
  private Host eve;

  private void begin(long delayUs, String earlierGrant) {
    mesh = new Mesh(1, delayUs);
    earlier = mesh.enrol("eve", earlierGrant);
    members = new ArrayList<>();
    for (String name : List.of("ana", "bo", "cy", "di")) {
      members.add(mesh.start(mesh.enrol(name, "ops*"), "").join(GROUP));
    }
    eve = mesh.start(issuedAgain("ops*"), "").join(GROUP);
    members.add(eve);
    mesh.awaitView(10 * SECOND, members);
    members.forEach(member -> member.join(OTHER));
    mesh.await(10 * SECOND, "the other group", () -> Mesh.shareView(OTHER, members));
    mesh.runFor(5 * SECOND);
    members.forEach(Host::forgetEvents);
  }

  @ParameterizedTest
  @CsvSource({"5000, ops, false", "5000, ops, true", "300000, ops, true", "5000, ops?, false"})
  void itsHolderEndsNoViewOfAnotherGroup(long delayUs, String grant, boolean joins) {
    begin(delayUs, grant);

    Host holder = mesh.start(earlier, "");
    if (joins) {
      holder.join(GROUP);
    }
    mesh.runFor(30 * SECOND);
    eve.send(OTHER, "still here");
    mesh.runFor(5 * SECOND);

    assertThat(members)
        .flatMap(member -> member.all(Event.Rekeying.class))
        .noneMatch(end -> end.group().equals(OTHER));
    assertThat(eve.results()).singleElement().isInstanceOf(Result.Stable.class);
    assertThat(members).anyMatch(member -> member.count(Counter.HANDSHAKES_REFUSED) > 0);
  }

  @Test
  void theLaterOneTakesItsLinksBackAfterACut() {
    begin(5000, GROUP);
    List<Host> withHolder = inPlaceOfEve(mesh.start(earlier, "").join(GROUP));
    mesh.split(List.of(eve));
    mesh.awaitView(30 * SECOND, withHolder);

    mesh.heal();

    mesh.await(Promised.HEAL_US, "the other group", () -> Mesh.shareView(OTHER, members));
    members.forEach(Host::forgetEvents);
    mesh.runFor(30 * SECOND);
    assertThat(members)
        .flatMap(member -> member.all(Event.Rekeying.class))
        .noneMatch(end -> end.group().equals(OTHER));
  }

  @ParameterizedTest
  @CsvSource({"5000, 0, 0", "300000, 0, 0", "5000, 700, 0", "5000, 0, 700"})
  void aStoppedDeviceGoesBackToItAtAnotherAddress(long delayUs, int runSeconds, int offSeconds) {
    begin(delayUs, GROUP);
    mesh.runFor(runSeconds * SECOND);
    eve.freeze(true);
    mesh.runFor(offSeconds * SECOND);

    Host back = mesh.start(earlier, "").join(GROUP);

    mesh.awaitView(Promised.HEAL_US, inPlaceOfEve(back));
  }

  @Test
  void atItsOwnAddressItIsNotEvenRefusedOnce() {
    begin(5000, GROUP);
    eve.freeze(true);

    Host back = mesh.start(earlier, "").join(GROUP);
    mesh.readdress(back, eve.address());

    assertIsLetInAtOnce(back);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ops*", "o*", "*"})
  void norIsARenewalThatKeepsEveryGrant(String grant) {
    begin(5000, GROUP);
    eve.freeze(true);

    assertIsLetInAtOnce(mesh.start(issuedAgain(grant), "").join(GROUP));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norALaterGenerationWithFewer(boolean inALaterBlock) {
    begin(5000, GROUP);
    eve.freeze(true);
    if (inALaterBlock) {
      var _ = mesh.ca.appoint(List.of("eve"), List.of(GROUP), mesh.entropy);
    }

    assertIsLetInAtOnce(mesh.start(issuedAgain(GROUP), "").join(GROUP));
  }

  private Identity issuedAgain(String grant) {
    return earlier.under(mesh.ca.signAgain("eve", List.of(grant)));
  }

  private void assertIsLetInAtOnce(Host successor) {
    mesh.awaitView(Promised.HEAL_US, inPlaceOfEve(successor));
    assertThat(members).allMatch(member -> member.count(Counter.HANDSHAKES_REFUSED) == 0);
  }

  private List<Host> inPlaceOfEve(Host successor) {
    return members.stream().map(member -> member == eve ? successor : member).toList();
  }
}

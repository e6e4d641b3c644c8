package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.frame.NodeFrame.Claim;
import harrow.protocol.frame.NodeFrame.Revoked;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.link.Urgency;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Bottleneck;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import harrow.testing.OpenBug;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two sites and 64 kbit/s between them. The attackers' own packets do not cross that link: all that
 * fills it is sent by honest nodes (V15, L15, R1).
 */
class ThinLinkTest {
  private static final String OTHER = "ops-2";
  private static final long STEP_US = 50 * MS;

  private final Mesh mesh = new Mesh(7, 20 * MS);
  private final Host ana = mesh.start(mesh.enrol("ana", "ops*"), "here").join(GROUP);
  private final Host bo = mesh.start(mesh.enrol("bo", "ops*"), "there").join(GROUP);
  private final List<Host> members = List.of(ana, bo);
  private final List<Rogue> rogues =
      members.stream()
          .map(member -> new Rogue(mesh, mesh.enrol("m-" + member, "medics"), "elsewhere", member))
          .toList();
  private final Bottleneck link = new Bottleneck(mesh, List.of(ana), List.of(bo), 8_000);

  ThinLinkTest() {
    link.runFor(30 * SECOND);
    mesh.awaitView(0, members);
  }

  /** Whichever of the two is not the backbone's root passes them on. */
  @Test
  void anEndlessFloodOfClaims() {
    Contact ghost = new Contact("n".repeat(64), "s".repeat(64), Address.v4(0x0b000001, 1));
    Claim claim = new Claim("g".repeat(64), ghost, true);

    assertGroupGoesOn(() -> rogues.forEach(rogue -> nTimes(50, () -> rogue.say(claim))));
  }

  /** It poses as the backbone's root, whose every pulse goes down to all. */
  @Test
  void orOfPulses() {
    long[] pulse = {0};
    Rogue rogue = rogues.getFirst();

    assertGroupGoesOn(
        () -> nTimes(100, () -> rogue.say(new Beacon(Long.MIN_VALUE, ++pulse[0], false))));
  }

  /** Each is answered at once, whatever the budget says. */
  @Test
  void orOfProbes() {
    byte[] probe = new Writer(8).u8(1).number(400).fixed(0, 3).toBytes();

    assertGroupGoesOn(() ->
        nTimes(
            20,
            () -> {
              rogues.getFirst().caller.send(probe);
              link.runFor(2 * MS);
            }));
  }

  /** Each draws an answer, which is a control frame. */
  @Test
  void orOfQuestions() {
    Rogue rogue = rogues.getFirst();

    assertGroupGoesOn(() -> nTimes(100, () -> rogue.say(new Attach("medics"))));
  }

  /** It is granted another group that the two share, becomes the root's parent there, and calls. */
  @Test
  void aBurstOfAnotherGroupsCalls() {
    members.forEach(member -> member.join(OTHER));
    Implant hand = new Implant(mesh.start(mesh.enrol("mallory", OTHER), "elsewhere"));
    hand.tamper((_, _) -> List.of());
    link.runFor(10 * SECOND);
    Host root = ana.view(OTHER).members().getFirst().startsWith("ana/") ? ana : bo;
    hand.say(root, new Hello(OTHER, new Place(List.of(0L), true), true));
    link.runFor(300 * MS);
    for (int i = 1; i <= 12_000; i++) {
      hand.say(root, new Call(OTHER, i, Cause.RETRY, 1, List.of()));
    }
    link.runFor(2 * SECOND);

    root.revoke(mesh.ca.revoke("mallory").encode());
    members.forEach(member -> member.send(GROUP, "x"));
    link.runFor(5 * SECOND);

    assertThat(members).allMatch(member -> member.status().revoked().contains("mallory"));
    assertAllStable(1);
  }

  /** One frame can take two minutes to cross. Thirteen statements are announced by a digest. */
  @ParameterizedTest
  @CsvSource({"1, CONTROL", "1, MESSAGES", "13, CONTROL", "13, MESSAGES"})
  void revocationsPassAFrameThatIsHalfSent(int count, Urgency lane) {
    members.forEach(member -> new Implant(member).thinUplink(mesh.nowUs(), 8_000));
    Entry entry = new Entry(0, 1, new byte[16_000]);
    byte[] frame = Codec.encode(new Tail(GROUP, 0, 0, 1, Collections.nCopies(10, entry)));
    ana.wiretap().send(bo.contact(), frame, lane);
    bo.wiretap().send(ana.contact(), frame, lane);
    link.runFor(5 * SECOND);
    members.forEach(Host::forgetEvents);
    List<byte[]> statements =
        IntStream.range(0, count)
            .mapToObj(i -> mesh.ca.revoke(mesh.enrol("lost-" + i, GROUP).name()).encode())
            .toList();

    rogues.getFirst().say(new Revoked(Revoked.Why.NEWS, statements));
    link.runFor(5 * SECOND);

    assertThat(bo.status().revoked()).hasSize(count);
    members.forEach(member -> member.send(GROUP, "x"));
    link.runFor(60 * SECOND);
    assertAllStable(1);
    assertThat(members).flatMap(member -> member.all(Event.Rekeying.class)).isEmpty();
  }

  /** A member of the other group can have such a frame passed on, by padding an answer. */
  @Test
  void aLongFrameOfAnotherGroupHoldsNoMessageUp() {
    Entry entry = new Entry(0, 1, new byte[16_000]);
    new Implant(ana).say(bo, new Tail(OTHER, 0, 0, 1, Collections.nCopies(10, entry)));

    ana.send(GROUP, "x");
    link.runFor(10 * SECOND);

    assertThat(ana.results()).as("outcomes behind another group's frame").isNotEmpty();
  }

  @Test
  @OpenBug(id = "B52", failsWith = "beside another group's frame")
  void norDoesItSlowALongMessage() {
    long aloneUs = timeOfALongMessageUs();
    Entry entry = new Entry(0, 1, new byte[16_000]);
    new Implant(ana).say(bo, new Tail(OTHER, 0, 0, 1, Collections.nCopies(10, entry)));

    assertThat(timeOfALongMessageUs())
        .as("beside another group's frame")
        .isLessThan(aloneUs + SECOND);
  }

  private long timeOfALongMessageUs() {
    long startUs = mesh.nowUs();
    int outcomes = ana.results().size();
    ana.send(GROUP, "x".repeat(32_000));
    while (ana.results().size() == outcomes && mesh.nowUs() - startUs < 60 * SECOND) {
      link.runFor(STEP_US);
    }
    return mesh.nowUs() - startUs;
  }

  private void assertGroupGoesOn(Runnable strike) {
    keepUp(strike, 20 * SECOND);
    new Implant(ana).thinUplink(mesh.nowUs(), 8_000);
    keepUp(strike, 2 * SECOND);
    ana.revoke(mesh.ca.revoke(mesh.enrol("thief", GROUP).name()).encode());
    nTimes(5, () -> members.forEach(member -> member.send(GROUP, "x".repeat(200))));
    keepUp(strike, 3 * SECOND);

    assertThat(bo.status().revoked()).containsExactly("thief");
    assertAllStable(5);
  }

  private void assertAllStable(int sends) {
    for (Host member : members) {
      assertThat(member.results()).hasSize(sends).hasOnlyElementsOfType(Result.Stable.class);
    }
  }

  private void keepUp(Runnable strike, long forUs) {
    for (long endUs = mesh.nowUs() + forUs; mesh.nowUs() < endUs; ) {
      long nextUs = mesh.nowUs() + STEP_US;
      strike.run();
      link.runFor(nextUs - mesh.nowUs());
    }
  }

  private static void nTimes(int count, Runnable action) {
    IntStream.range(0, count).forEach(_ -> action.run());
  }
}

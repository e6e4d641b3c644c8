package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.attack.Rogue.FIRST;
import static harrow.security.attack.Rogue.LAST;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Memory;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.frame.NodeFrame.Compare;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.NodeFrame.Revoked;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * R5: frames about revocations cost their receiver far more than their sender. They can be made to
 * wait behind one control chunk, so that a single packet lets thousands go. The mesh's clock does
 * not count work, so these tests count it.
 */
class CostlyFramesTest {
  private static final int FRAMES = 2000;

  private final Mesh mesh = new Mesh(7);
  private final Host victim = mesh.start(mesh.enrol("ana", GROUP), "here").join(GROUP);

  @Test
  void theFirstForgedStatementIsTheLastToBeChecked() {
    byte[] forged = mesh.ca.revoke(mesh.enrol("x", "x").name()).encode();
    forged[forged.length - 20] ^= 1;
    Rogue rogue = new Rogue(mesh, mesh.enrol("mallory", "medics"), "here", victim);
    long rejected = victim.count(Counter.FRAMES_REJECTED);

    for (int i = 0; i < FRAMES; i++) {
      rogue.chunk(FIRST | LAST, 1, Codec.encode(new Revoked(Revoked.Why.NEWS, List.of(forged))));
    }
    rogue.say(new Beacon(Long.MAX_VALUE, 0, false));
    mesh.runFor(SECOND);

    assertThat(victim.count(Counter.FRAMES_REJECTED)).isEqualTo(rejected + 1);
  }

  /** Each answer, and each question of the victim's own, takes a pass over all that it knows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fewSketchesAreMade(boolean victimAsks) {
    Implant hand = new Implant(mesh.start(mesh.enrol("mallory", GROUP), "here"));
    mesh.runFor(SECOND);
    List<Frame> received = new ArrayList<>();
    hand.record(received, _ -> false);

    for (int i = 0; i < FRAMES; i++) {
      if (victimAsks) {
        hand.say(victim, new Preamble(victim.address(), new byte[16]));
        hand.say(victim, new Revoked(Revoked.Why.ALL_YOU_LACK, List.of()));
      } else {
        hand.say(victim, new Compare(0, 1, new byte[36]));
      }
    }
    hand.say(victim, new Preamble(victim.address(), new byte[16]));
    mesh.runFor(5 * SECOND);

    assertThat(received)
        .filteredOn(frame ->
            frame instanceof Compare
                || (frame instanceof Revoked revoked && revoked.why() == Revoked.Why.ALL_YOU_LACK))
        .hasSizeBetween(1, 60);
  }

  /** It states the victim's label, so that no budget holds the answers back. */
  @Test
  void aBystanderGetsTheWholeListButNotAgainAndAgain() {
    List<byte[]> statements =
        IntStream.range(0, 1000)
            .mapToObj(i -> mesh.ca.revoke(mesh.enrol("lost-" + i, GROUP).name()).encode())
            .toList();
    victim.restart(new Memory(List.of(), statements)).join(GROUP);
    Host asker = mesh.start(mesh.enrol("mallory", "medics"), "here");
    mesh.runFor(2 * SECOND);
    assertThat(asker.status().revoked()).hasSize(1000);
    Implant hand = new Implant(asker);
    long[] bytes = {0};
    mesh.eavesdrop(sent -> bytes[0] += sent.to().equals(asker.address()) ? sent.bytes().length : 0);

    for (int i = 0; i < 60; i++) {
      hand.say(victim, new Compare(0, 1, new byte[36]));
      mesh.runFor(SECOND);
    }
    assertThat(bytes[0]).isLessThan(200_000);

    asker.restart(Memory.EMPTY);
    mesh.await(120 * SECOND, "an answer", () -> asker.status().revoked().size() == 1000);
  }

  @Test
  void aNodeThatKeepsNothingGetsItAtEachStartButNotWithoutEnd() {
    List<byte[]> statements =
        IntStream.range(0, 500)
            .mapToObj(i -> mesh.ca.revoke(mesh.enrol("lost-" + i, GROUP).name()).encode())
            .toList();
    victim.restart(new Memory(List.of(), statements)).join(GROUP);
    Host asker = mesh.start(mesh.enrol("bo", "medics"), "here");

    List<Boolean> answered = new ArrayList<>();
    for (int start = 0; start < 12; start++) {
      asker.restart(Memory.EMPTY);
      mesh.runFor(SECOND);
      answered.add(asker.status().revoked().size() == 500);
    }

    assertThat(answered).startsWith(true, true, true, true).endsWith(false, false, false, false);
  }

  /** It has had the list twice, having lost its disk. Thirteen are announced by a digest. */
  @Test
  void butNewsNeverWaitsForThat() {
    List<byte[]> statements =
        IntStream.range(0, 513)
            .mapToObj(i -> mesh.ca.revoke(mesh.enrol("lost-" + i, GROUP).name()).encode())
            .toList();
    victim.restart(new Memory(List.of(), statements.subList(0, 500))).join(GROUP);
    Host asker = mesh.start(mesh.enrol("bo", "medics"), "here");
    mesh.runFor(2 * SECOND);
    asker.restart(Memory.EMPTY);
    mesh.await(5 * SECOND, "the list again", () -> asker.status().revoked().size() == 500);

    new Rogue(mesh, mesh.enrol("hq", GROUP), "here", victim)
        .say(new Revoked(Revoked.Why.NEWS, statements.subList(500, 513)));

    mesh.await(SECOND, "the news", () -> asker.status().revoked().size() == 513);
  }
}

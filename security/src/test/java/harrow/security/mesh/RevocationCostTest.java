package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.NodeFrame.Compare;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.NodeFrame.Revoked;
import harrow.protocol.frame.StreamFrame.Submit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R1: what a heal costs depends on how the sides' revocations differ, and not on their number. */
class RevocationCostTest {
  private static final int MANY = 2000;
  private static final int STATEMENT_BYTES = 90;

  @Test
  void revocationsThatAllKnowCostAHealNothing() {
    assertThat(bytesOfHeal(MANY, 0, 0)).isLessThan(bytesOfHeal(0, 0, 0) * 11 / 10);
  }

  /** Each row ends with the most that the differences may cost, in statements. */
  @ParameterizedTest
  @CsvSource({"1, 0, 25", "2, 3, 40", "60, 40, 400"})
  void sidesThatDifferExchangeAboutTheDifference(int onlyHere, int onlyThere, int statements) {
    long bytes = bytesOfHeal(MANY, onlyHere, onlyThere) - bytesOfHeal(MANY, 0, 0);

    // B276 has cost up to 90 statements too many.
    assertThat(bytes)
        .as("more than the open bug explains")
        .isLessThan((statements + 180) * STATEMENT_BYTES);
    assertThat(bytes).as("what the differences cost").isLessThan(statements * STATEMENT_BYTES);
  }

  /** Whichever of the two calls the roll, and however many rounds it takes to find what differs. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "150, 0", "150, 1", "199, 0", "199, 1"})
  void aNodeWithAnOldDiskHasItsPeersRevocationsBeforeItActsOnAnythingElse(int kept, int which) {
    Mesh mesh = new Mesh(3, 40 * MS);
    List<Host> pair = mesh.group("ana", "bo");
    Host sleeper = pair.get(which);
    Host other = pair.get(1 - which);
    List<byte[]> all = revoke(mesh, "lost", 200);
    other.restart(new Memory(List.of(), all)).join(GROUP);
    sleeper.restart(new Memory(List.of(), all.subList(0, kept))).join(GROUP);
    // While the statements are kept from it, it must take no part, though all else arrives.
    new Implant(sleeper)
        .tamper((_, frame) -> frame instanceof Revoked ? List.of() : List.of(frame));
    pair.forEach(Host::forgetEvents);
    mesh.runFor(10 * SECOND);
    assertThat(sleeper.all(Event.View.class)).allMatch(view -> view.members().size() == 1);

    sleeper.restart(sleeper.disk()).join(GROUP);
    mesh.awaitView(10 * SECOND, pair);
    assertThat(sleeper.disk().revocations()).hasSize(200);
  }

  @Test
  void aPeerThatNeverAnswersCannotHaveFramesHeldWithoutEnd() {
    Mesh mesh = new Mesh(3);
    List<Host> pair = mesh.group("ana", "bo");
    Implant hand = new Implant(pair.getLast());
    hand.tamper((_, frame) -> frame instanceof Compare ? List.of() : List.of(frame));
    hand.say(pair.getFirst(), new Preamble(pair.getFirst().address(), new byte[16]));
    Entry large = new Entry(0, 1, new byte[60_000]);
    for (int i = 0; i < 40; i++) {
      hand.say(pair.getFirst(), new Submit(1, List.of(large)));
    }
    mesh.await(10 * SECOND, "a reset", () -> pair.getFirst().count(Counter.FRAMES_REJECTED) > 0);
    mesh.runFor(10 * SECOND);
    pair.getLast().send(GROUP, "heard again");
    mesh.runFor(SECOND);
    assertThat(pair.getFirst().heard()).hasSize(1);
  }

  /** Two nodes start apart, and this counts all that they send in the ten seconds after a heal. */
  private static long bytesOfHeal(int shared, int onlyHere, int onlyThere) {
    Mesh mesh = new Mesh(1, 40 * MS);
    List<Host> pair = mesh.group("ana", "bo");
    mesh.split(List.of(pair.getFirst()));
    List<byte[]> common = revoke(mesh, "laptop", shared);
    for (Host host : pair) {
      List<byte[]> known = new ArrayList<>(common);
      known.addAll(revoke(mesh, host.name(), host == pair.getFirst() ? onlyHere : onlyThere));
      host.restart(new Memory(List.of(), known)).join(GROUP);
    }
    mesh.runFor(15 * SECOND);
    long[] bytes = {0};
    mesh.eavesdrop(datagram -> bytes[0] += datagram.bytes().length);
    mesh.heal();
    mesh.runFor(10 * SECOND);

    assertThat(Mesh.shareView(GROUP, pair)).isTrue();
    for (Host host : pair) {
      assertThat(host.status().revoked()).hasSize(shared + onlyHere + onlyThere);
    }
    return bytes[0];
  }

  private static List<byte[]> revoke(Mesh mesh, String prefix, int count) {
    // Keys drawn apart from the mesh's own, so that the nodes draw the same whatever the count.
    Entropy keys = Entropy.seeded(count);
    return IntStream.range(0, count)
        .mapToObj(i -> mesh.ca.issue(prefix + "-" + i, List.of(GROUP), keys).name())
        .map(name -> mesh.ca.revoke(name).encode())
        .toList();
  }
}

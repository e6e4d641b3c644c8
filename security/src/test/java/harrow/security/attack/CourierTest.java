package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.ReceiptFrame.Ack;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Shared;
import harrow.protocol.frame.StreamFrame.Unreachable;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.roster.Roster;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** O10: only a parent can make a courier of a member, and no complaint draws a stream of copies. */
class CourierTest {
  private static final long LARGEST = (1L << 56) - 1;

  private final Mesh mesh = new Mesh(7);
  private final List<Host> members = mesh.group("ana", "bo", "cy", "di");
  private final Host root = members.get(0);
  private final Host victim = members.get(1);
  private final Host sibling = members.get(2);
  private final Implant inRoot = new Implant(root);
  private final Implant inVictim = new Implant(victim);
  private final Implant inSibling = new Implant(sibling);
  private final long view = inRoot.view(GROUP).id();
  private final List<Frame> sentToSibling = new ArrayList<>();

  CourierTest() {
    mesh.runFor(SECOND);
    inSibling.record(sentToSibling, _ -> true);
  }

  @Test
  void aRunIsPassedOnForAParentAndForNobodyElse() {
    Ordered run = new Ordered(view, 1, 0, List.of());
    // The victim's own place is among them, and many that the roster does not have.
    Shared shared = new Shared(run, places(Shared.MAX_ONWARD));
    inSibling.say(victim, shared);
    mesh.runFor(SECOND);
    assertThat(sentToSibling).doesNotContain(run);

    inRoot.say(victim, shared);
    mesh.runFor(SECOND);
    assertThat(sentToSibling).containsOnlyOnce(run);
    assertStillWorks();
  }

  @Test
  void aParentCannotAskForAnyNumberOfCopies() {
    Ordered run = new Ordered(view, 1, 0, List.of());
    inRoot.say(victim, new Shared(run, places(Roster.MAX_MEMBERS)));
    mesh.runFor(SECOND);
    assertThat(sentToSibling).doesNotContain(run);
    assertThat(victim.count(Counter.FRAMES_REJECTED)).isOne();
  }

  @Test
  void aSiblingsWordMakesNothingStable() {
    new Implant(members.getLast()).record(new ArrayList<>(), frame -> !(frame instanceof Ordered));
    victim.send(GROUP, "one member lacks this");
    mesh.runFor(100 * MS);
    Ordered lie = new Ordered(view, 2, 1, List.of());
    inSibling.say(victim, lie);
    inSibling.say(victim, new Shared(lie, new BitSet()));
    mesh.runFor(500 * MS);

    assertThat(victim.heard()).hasSize(1);
    assertThat(victim.results()).isEmpty();
  }

  @Test
  void runsFromFarAheadAreKeptOnlyUpToABound() {
    List<Entry> junk = List.of(new Entry(0, 1, new byte[Payload.MAX_BYTES]));
    for (long first = LARGEST - 200; first <= LARGEST; first++) {
      inVictim.hear(sibling, new Shared(new Ordered(view, first, 0, junk), new BitSet()));
    }
    assertThat(inVictim.view(GROUP).weight()).isLessThan(5 << 20);
    mesh.runFor(5 * SECOND);
    assertStillWorks();
  }

  @Test
  void aComplaintFromOneThatCarriedNothingDrawsNoCopy() {
    keepOneMessageInTheLogs();

    inSibling.say(victim, new Unreachable(view, places(4)));
    inVictim.say(root, new Unreachable(view, places(4)));
    mesh.runFor(500 * MS);

    assertThat(copiesSentToSibling()).isZero();
  }

  @Test
  void aCouriersComplaintDrawsOneCopyHoweverOftenItIsRepeated() {
    inRoot.thinUplink(mesh.nowUs(), 2000);
    List<Host> couriers = new ArrayList<>();
    inRoot.record(new ArrayList<>(), frame -> !(frame instanceof Ack || frame instanceof Report));
    Map<Host, Integer> copies = new HashMap<>();
    for (Host child : members.subList(1, 4)) {
      new Implant(child)
          .tamper((from, frame) -> {
            if (frame instanceof Shared) {
              couriers.add(child);
            }
            if (from.equals(root.name())
                && (frame instanceof Shared
                    || (frame instanceof Ordered run && !run.entries().isEmpty()))) {
              copies.merge(child, 1, Integer::sum);
            }
            return List.of(frame);
          });
    }
    root.send(GROUP, "never stable".repeat(30));
    mesh.runFor(SECOND);
    assertThat(couriers).isNotEmpty();
    copies.clear();

    for (int i = 0; i < 10_000; i++) {
      inRoot.hear(couriers.getFirst(), new Unreachable(view, places(4)));
      mesh.runFor(MS / 10);
    }

    assertThat(copies.values()).isNotEmpty().containsOnly(1);
  }

  @Test
  void complaintsOfWhatIsGoneOrOfNobodyDrawNothing() {
    root.send(GROUP, "stable, and so forgotten");
    mesh.runFor(SECOND);
    sentToSibling.clear();
    members.forEach(Host::forgetEvents);
    for (int count : List.of(0, 1, 4, Roster.MAX_MEMBERS)) {
      inVictim.say(root, new Unreachable(view, places(count)));
    }
    mesh.runFor(SECOND);
    assertThat(copiesSentToSibling()).isZero();
    assertStillWorks();
  }

  @ParameterizedTest
  @EnumSource
  void whoIsNotInTheViewCanNeitherDealNorComplain(Intruder kind) {
    Siege siege = new Siege(kind);
    long id = siege.view.id();
    Ordered run = new Ordered(id, 1, 1, List.of(Siege.forgeryUnder(siege.view)));
    siege.sayToAll(List.of(new Shared(run, places(4)), new Unreachable(id, places(4))));
    siege.assertUndisturbed();
  }

  private void keepOneMessageInTheLogs() {
    inRoot.record(new ArrayList<>(), frame -> !(frame instanceof Ack || frame instanceof Report));
    root.send(GROUP, "never stable");
    mesh.runFor(100 * MS);
    sentToSibling.clear();
  }

  private long copiesSentToSibling() {
    return sentToSibling.stream()
        .filter(frame -> frame instanceof Ordered run && !run.entries().isEmpty())
        .count();
  }

  private void assertStillWorks() {
    victim.send(GROUP, "after");
    mesh.runFor(SECOND);
    for (Host member : members) {
      assertThat(member.heard()).containsExactly(victim + ": after");
    }
    assertThat(victim.results()).singleElement().isInstanceOf(Result.Stable.class);
  }

  private static BitSet places(int count) {
    BitSet places = new BitSet();
    places.set(0, count);
    return places;
  }
}

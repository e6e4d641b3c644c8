package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.Digest;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.ordering.View;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** V10: clients hear of no gap for a member that has left, so only that member can say so. */
class FalseLeaveTest {
  private final Mesh mesh = new Mesh(3, 20 * MS);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(3, 3, 10 * SECOND));

  enum Lie {
    UNSIGNED,
    SIGNED_BY_THE_LIAR,
    OF_ANOTHER_GROUP,
    OF_ANOTHER_INCARNATION,
    FROM_A_LATER_VIEW,
    BACKDATED_FROM_A_LATER_VIEW,
    FROM_FURTHER_ON,
    WITHOUT_A_COUNT
  }

  @ParameterizedTest
  @EnumSource
  void aMemberThatIsCutOffCannotBeSaidToHaveLeft(Lie lie) {
    mesh.runFor(2 * SECOND);
    Host lost = hosts.removeLast();
    Host liar = hosts.remove(4);
    View view = new Implant(lost).view(GROUP);
    long its = view.roster().get(view.me()).incarnation();
    long id = view.id();
    long end = SignedLeave.endOf(id, 0);
    SignedLeave later = SignedLeave.sign(lost.identity(), GROUP, its, SignedLeave.endOf(id + 1, 0));
    SignedLeave earlier = SignedLeave.sign(lost.identity(), GROUP, its + 1, end);
    List<SignedLeave> leaves =
        switch (lie) {
          case UNSIGNED -> List.of();
          case SIGNED_BY_THE_LIAR -> List.of(SignedLeave.sign(liar.identity(), GROUP, its, end));
          case OF_ANOTHER_GROUP -> List.of(SignedLeave.sign(lost.identity(), "maps", its, end));
          case OF_ANOTHER_INCARNATION -> List.of(new SignedLeave(its, end, earlier.signature()));
          case FROM_A_LATER_VIEW -> List.of(later);
          case BACKDATED_FROM_A_LATER_VIEW -> List.of(new SignedLeave(its, end, later.signature()));
          case FROM_FURTHER_ON ->
              List.of(SignedLeave.sign(lost.identity(), GROUP, its, SignedLeave.endOf(id, 1)));
          case WITHOUT_A_COUNT -> List.of(SignedLeave.sign(lost.identity(), GROUP, its, id));
        };
    BitSet named = new BitSet();
    named.set(view.me());
    for (Host host : hosts) {
      new Implant(host)
          .rewrite(
              Gone.class,
              gone -> {
                List<SignedLeave> all = new ArrayList<>(gone.leaves());
                all.addAll(leaves);
                return new Gone(GROUP, gone.incarnation(), id, named, false, all);
              });
    }
    mesh.split(List.of(lost));
    liar.leave(GROUP);

    assertAllAreToldThatTheseLeft(List.of(liar));
  }

  /** The root, a leaf beside it, another site's head, and a leaf of that. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4})
  void aTrueLeaveIsProvedToEveryMember(int place) {
    mesh.runFor(2 * SECOND);
    Host leaver = hosts.remove(place);
    leaver.leave(GROUP);

    assertAllAreToldThatTheseLeft(List.of(leaver));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60, 90, 120, 150, 200})
  void soIsOneWhoseOnlyHearerLeavesJustAfterwards(int afterMs) {
    mesh.runFor(2 * SECOND);
    Host leaf = hosts.remove(4);
    Host head = hosts.remove(3);
    leaf.leave(GROUP);
    mesh.runFor(afterMs * MS);
    head.leave(GROUP);

    assertAllAreToldThatTheseLeft(List.of(leaf, head));
  }

  enum Spoiling {
    A_FORGERY_IN_ITS_NAME,
    A_CROWD_OF_FORGERIES,
    A_CROWD_FROM_ANOTHER_VIEW
  }

  /** The liar is beside the root, so its answer comes before the one with the true signature. */
  @ParameterizedTest
  @EnumSource
  void aMemberCannotSpoilATrueLeave(Spoiling spoiling) {
    mesh.runFor(2 * SECOND);
    Host leaver = hosts.remove(4);
    Host liar = hosts.remove(1);
    View view = new Implant(leaver).view(GROUP);
    long its = view.roster().get(view.me()).incarnation();
    List<SignedLeave> forgeries =
        (spoiling == Spoiling.A_FORGERY_IN_ITS_NAME
                ? LongStream.of(its)
                : LongStream.range(0, SignedLeave.MOST))
            .mapToObj(incarnation -> new SignedLeave(incarnation, view.id(), new byte[64]))
            .toList();
    long origin = view.id() + (spoiling == Spoiling.A_CROWD_FROM_ANOTHER_VIEW ? 1 : 0);
    Holding forged = new Holding(origin, 0, 0, new BitSet(), Digest.NONE, forgeries);
    new Implant(hosts.getFirst())
        .tamper((from, frame) ->
            from.equals(liar.name()) && frame instanceof Answer answer
                ? List.of(
                    Fields.with(
                        answer,
                        "parties",
                        List.of(new Party(forged, answer.parties().getFirst().members()))))
                : List.of(frame));
    hosts.forEach(Host::forgetEvents);

    leaver.leave(GROUP);
    mesh.runFor(SECOND);

    for (Host host : hosts) {
      assertThat(host.all(Event.View.class).getFirst().left())
          .as("left, at %s", host)
          .containsExactly(view.roster().get(view.me()).toString());
    }
  }

  private void assertAllAreToldThatTheseLeft(List<Host> leavers) {
    mesh.awaitView(10 * SECOND, hosts);
    for (Host host : hosts) {
      assertThat(host.all(Event.View.class))
          .as("left, at %s", host)
          .flatMap(Event.View::left)
          .map(member -> member.substring(0, member.indexOf('/')))
          .hasSameElementsAs(leavers.stream().map(Host::name).toList());
    }
  }
}

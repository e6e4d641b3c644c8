package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Sighted;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B62: members of a view that can reach each other move on together, whoever calls the roll. */
class WholeViewTest {
  private static final long ONE_WAY_US = 100 * MS;

  private final Mesh mesh = new Mesh(1, MS).withCrossings(ONE_WAY_US);

  @Test
  void theOrphanOfALeaverOutlastsAFade() {
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 2, 10 * SECOND));
    hosts.forEach(Host::forgetEvents);

    hosts.remove(2).leave(GROUP);
    mesh.runFor(MS / 2);
    mesh.split(hosts.subList(2, 3));
    mesh.runFor(2 * ONE_WAY_US);
    mesh.heal();

    assertStayTogether(hosts);
  }

  @Test
  void orphansMendTheirViewBeforeTheyFollowABetterJoiner() {
    List<Host> hosts = mesh.sites(2, 3, 10 * SECOND);
    Host joiner = hosts.getFirst();
    Host root = hosts.get(1);
    joiner.leave(GROUP);
    mesh.runFor(5 * SECOND);
    hosts.forEach(Host::forgetEvents);

    root.freeze(true);
    joiner.join(GROUP);

    assertStayTogether(hosts.subList(2, 6));
    assertThat(joiner.view(GROUP).members()).hasSize(5);
  }

  /** It moves below a member of the other side, which has answered. */
  @Test
  void aMergeCallsAgainForALatecomerOfTheOtherView() {
    List<Host> hosts = twoSides();
    List<Frame> heard = new ArrayList<>();
    new Implant(hosts.get(1)).record(heard, _ -> true);
    mesh.heal();
    mesh.await(5 * SECOND, "a call", () -> heard.stream().anyMatch(Call.class::isInstance));

    Place better = new Place(List.of(0L, hosts.get(1).rank()), true);
    new Implant(hosts.get(2)).record(new ArrayList<>(), frame -> !(frame instanceof Hello));
    new Implant(hosts.get(3)).hear(hosts.get(1), new Hello(GROUP, better, true));

    assertStayTogether(hosts.subList(2, 4));
  }

  @Test
  void aMemberDoesNotCrossAloneOnAnOfferThatNoLongerStands() {
    List<Host> hosts = mesh.sites(1, 3, 10 * SECOND);
    List<Frame> heard = new ArrayList<>();
    new Implant(hosts.getFirst()).record(heard, frame -> !(frame instanceof Sighted));

    new Implant(hosts.getLast())
        .hear(hosts.get(1), new Hello(GROUP, new Place(List.of(0L), true), false));
    mesh.runFor(3 * SECOND);

    assertThat(heard).doesNotContain(new Detach(GROUP));
  }

  /** The last side meets the second first, which has just hung itself from the root (T15). */
  @Test
  void aSideThatJoinsByWayOfAnotherIsCalledByTheRoot() {
    List<Host> hosts = mesh.sites(3, 1, 10 * SECOND);
    Host root = hosts.getFirst();
    Host second = hosts.get(1);
    Host last = hosts.getLast();
    mesh.split(List.of(last));
    mesh.runFor(5 * SECOND);
    List<Frame> heard = new ArrayList<>();
    new Implant(root).record(heard, _ -> true);
    last.forgetEvents();

    mesh.heal();
    mesh.runFor(ONE_WAY_US);
    Place underRoot = new Place(List.of(root.rank(), second.rank()), true);
    new Implant(last).hear(second, new Hello(GROUP, underRoot, true));
    mesh.await(5 * SECOND, "a new child", () -> heard.contains(new Attach(GROUP)));

    assertThat(last.all(Event.View.class)).isEmpty();
    mesh.awaitView(6 * ONE_WAY_US, hosts);
  }

  /** The call that it holds is older than the loss of its head, and so shows nothing (T9). */
  @Test
  void aMemberThatHasAnsweredDoesNotSayThatItsDeadHeadLeadsToTheRoot() {
    List<Host> hosts = mesh.sites(2, 2, 10 * SECOND);
    Host root = hosts.getFirst();
    Host head = hosts.get(2);
    Host member = hosts.getLast();
    List<Frame> heard = new ArrayList<>();
    Implant hand = new Implant(member);
    hand.record(heard, _ -> true);
    hosts.get(1).leave(GROUP);
    mesh.await(5 * SECOND, "a call", () -> heard.stream().anyMatch(Call.class::isInstance));
    head.freeze(true);
    mesh.runFor(ONE_WAY_US);
    List<Frame> replies = new ArrayList<>();
    new Implant(root).record(replies, _ -> true);

    hand.hear(root, new Hello(GROUP, new Place(List.of(root.rank()), true), true));
    mesh.await(SECOND, "a new child", () -> replies.contains(new Attach(GROUP)));

    assertThat(replies).noneMatch(frame -> frame instanceof Hello hello && hello.place().sure());
  }

  /** The root has no report of the site that hung from it, but has its answer. */
  @Test
  void theRootSeeksAllWhoAnsweredByAHeadThatCrashesBeforeItsFirstReport() {
    List<Host> hosts = mesh.sites(4, 1, 10 * SECOND);
    Host root = hosts.getFirst();
    Host head = hosts.get(1);
    Host below = hosts.get(2);
    mesh.sever(root, below);
    mesh.sever(hosts.getLast(), below);
    mesh.runFor(10 * SECOND);
    root.forgetEvents();
    hosts.getLast().leave(GROUP);
    mesh.await(5 * SECOND, "a view", () -> !root.all(Event.View.class).isEmpty());

    head.freeze(true);
    below.freeze(true);
    mesh.heal();
    List<Frame> heard = new ArrayList<>();
    new Implant(below).record(heard, _ -> true);
    mesh.runFor(4 * ONE_WAY_US);
    below.freeze(false);

    assertStayTogether(List.of(root, below));
    assertThat(heard).anyMatch(frame -> frame instanceof Hello hello && hello.invites());
  }

  /** V19: its parent is still waiting for another child when each attempt ends. */
  @Test
  void aJoinerThatAnswersIsCalledHoweverManyAttemptsFail() {
    List<Host> hosts = mesh.sites(1, 4, 10 * SECOND);
    Host slow = hosts.get(2);
    Host joiner = hosts.getLast();
    joiner.leave(GROUP);
    mesh.sever(hosts.getFirst(), slow);
    mesh.runFor(10 * SECOND);
    new Implant(slow).record(new ArrayList<>(), frame -> !(frame instanceof Call));
    mesh.sever(slow, joiner);
    mesh.sever(hosts.getFirst(), joiner);
    List<Frame> calls = new ArrayList<>();
    Implant parent = new Implant(hosts.get(1));
    parent.record(calls, frame -> !(frame instanceof Call));
    List<Frame> heard = new ArrayList<>();
    new Implant(joiner.join(GROUP)).record(heard, _ -> true);
    mesh.await(5 * SECOND, "a call", () -> calls.stream().anyMatch(Call.class::isInstance));
    Call call = (Call) calls.stream().filter(Call.class::isInstance).findFirst().orElseThrow();

    for (long attempt = 1; attempt <= 6; attempt++) {
      parent.hear(hosts.getFirst(), Fields.with(call, "attempt", attempt));
      mesh.runFor(50 * MS);
    }

    assertThat(heard).filteredOn(Call.class::isInstance).hasSize(6);
  }

  private List<Host> twoSides() {
    List<Host> hosts = mesh.sites(2, 2, 10 * SECOND);
    mesh.split(hosts.subList(0, 2));
    mesh.runFor(5 * SECOND);
    hosts.forEach(Host::forgetEvents);
    return hosts;
  }

  private void assertStayTogether(List<Host> members) {
    mesh.runFor(10 * SECOND);
    List<String> names = members.stream().map(Host::name).toList();
    for (Host member : members) {
      assertThat(member.all(Event.View.class))
          .isNotEmpty()
          .allSatisfy(view ->
              assertThat(view.members()).map(label -> label.split("/")[0]).containsAll(names));
    }
  }
}

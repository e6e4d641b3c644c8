package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B64: members leave together, on a network without a fault. */
class ManyLeavesTest {
  /** Each would cost a round trip, since its node still answers probes. */
  @Test
  void orphansDoNotTryTheLeaversInTurn() {
    Mesh mesh = new Mesh(1, 280 * MS);
    List<Host> hosts = mesh.sites(3, 9, 30 * SECOND);
    List<Host> stayers = hosts.subList(8, hosts.size());

    hosts.subList(0, 8).forEach(host -> host.leave(GROUP));

    mesh.awaitView(5 * SECOND, stayers);
  }

  /** B881: a thousand such dials filled the uplinks when 270 of 300 left. */
  @Test
  void leaversAskNoOtherSiteWhileANeighbourStays() {
    Mesh mesh = new Mesh(1, MS).withCrossings(280 * MS);
    List<Host> hosts = mesh.sites(2, 10, 20 * SECOND);
    List<Host> leavers = hosts.subList(10, 19);
    List<Frame> heard = new ArrayList<>();
    hosts.subList(0, 10).forEach(host -> new Implant(host).record(heard, _ -> true));

    leavers.forEach(host -> host.leave(GROUP));
    mesh.runFor(5 * SECOND);

    assertThat(heard).filteredOn(Gone.class::isInstance).as("its head's word alone").hasSize(1);
    assertThat(leavers).allMatch(host -> host.all(Event.Left.class).getFirst().confirmed());
  }

  /** The stayers must dial leavers to find each other, which is too slow on 64 kbit/s. */
  @Test
  @OpenBug(id = "B881", failsWith = "leaves that were confirmed")
  void nineInTenLeaveOnLongPaths() {
    Mesh mesh = new Mesh(1, MS).withCrossings(320 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 10, 20 * SECOND));
    List<Host> leavers = hosts.stream().filter(host -> hosts.indexOf(host) % 10 < 9).toList();

    hosts.forEach(host -> host.uplinkRate = 8_000);
    leavers.forEach(host -> host.leave(GROUP));
    mesh.runFor(6 * SECOND);

    assertThat(leavers.stream().filter(host -> host.all(Event.Left.class).getFirst().confirmed()))
        .as("leaves that were confirmed")
        .hasSameSizeAs(leavers);
  }

  /** B225: a new head declines if it has had the call from the old, which then left. */
  @Test
  void theRootCallsAgainAsSoonAsAChildHasDeclined() {
    Mesh mesh = new Mesh(1, 280 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 6, 30 * SECOND));
    List<Frame> heard = new ArrayList<>();
    new Implant(hosts.getFirst()).record(heard, _ -> true);
    new Implant(hosts.get(6)).declineTheNextCall(hosts.getFirst());
    hosts.removeLast().leave(GROUP);
    mesh.await(5 * SECOND, "a decline", () -> heard.stream().anyMatch(Decline.class::isInstance));

    // The third site's answer, and then a call, an answer and an install over two levels.
    mesh.awaitView(8 * 280 * MS + 100 * MS, hosts);
  }

  /** B845: its parent has been called, and so tells of the leave only in its answer. */
  @Test
  void theRootDoesNotLookForALeaverThatAnAnswerNames() {
    Mesh mesh = new Mesh(1, MS).withCrossings(280 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 3, 30 * SECOND));

    Host far = hosts.removeLast();

    List<Frame> heard = new ArrayList<>();
    new Implant(far).record(heard, frame -> !(frame instanceof Call));

    hosts.remove(1).leave(GROUP);
    mesh.await(5 * SECOND, "a call", () -> heard.stream().anyMatch(Call.class::isInstance));
    far.leave(GROUP);

    // The answer and the install cross once each.
    mesh.awaitView(2 * 280 * MS + 150 * MS, hosts);
  }

  /** B230: the news of the leave has yet to reach the member that offers it. */
  @Test
  void nobodyTakesAWayToARootThatItKnowsToHaveLeft() {
    Mesh mesh = new Mesh(1, 280 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 1, 30 * SECOND));
    Host root = hosts.removeFirst();
    Host heir = hosts.getFirst();
    Host other = hosts.getLast();
    List<Frame> heard = new ArrayList<>();
    new Implant(other).record(heard, _ -> true);
    root.leave(GROUP);
    mesh.runFor(400 * MS);
    Place stale = new Place(List.of(root.rank(), other.rank()), true);
    new Implant(heir).hear(other, new Hello(GROUP, stale, true));
    mesh.awaitView(5 * SECOND, hosts);

    assertThat(heard).noneMatch(Attach.class::isInstance);
  }

  /** B1084: it has this from the leaver's own reply, and not from its view. */
  @Test
  void norToOneThatHasSaidThatItIsAbsent() {
    Mesh mesh = new Mesh(1, 280 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 1, 30 * SECOND));
    List<Host> leavers = List.of(hosts.removeFirst(), hosts.removeFirst());
    Host heir = hosts.getFirst();
    Host other = hosts.getLast();
    List<Frame> heard = new ArrayList<>();
    new Implant(other).record(heard, _ -> true);

    leavers.forEach(host -> host.leave(GROUP));
    mesh.runFor(400 * MS);
    Place stale = new Place(List.of(leavers.getLast().rank(), other.rank()), true);
    new Implant(heir).hear(leavers.getLast(), new Absent(GROUP));
    new Implant(heir).hear(other, new Hello(GROUP, stale, true));
    mesh.awaitView(5 * SECOND, hosts);

    assertThat(heard).noneMatch(Attach.class::isInstance);
  }

  @Test
  void aLeaverAsksAgainWhenItsWordIsLostInAReset() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ana", "bo");
    Host leaver = hosts.getLast();
    mesh.runFor(SECOND);

    hosts.getFirst().internals().links().to(leaver.contact()).abandon();
    leaver.leave(GROUP);
    mesh.await(6 * SECOND, "the leave ends", () -> !leaver.isIn(GROUP));

    assertThat(leaver.all(Event.Left.class)).map(Event.Left::confirmed).containsExactly(true);
  }

  /** Twenty of forty leave, 20 ms apart, and each node stops once its leave has ended. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void allAreConfirmedThoughTheirNodesStop(int seed) {
    Mesh mesh = new Mesh(8, 40 * MS);
    List<Host> hosts = mesh.sites(8, 5, 8 * SECOND);
    List<Host> leavers =
        new ArrayList<>(IntStream.range(0, 20).mapToObj(i -> hosts.get(2 * i)).toList());
    Collections.shuffle(leavers, new Random(seed));

    for (int ms = 0; ms < 6000; ms++) {
      if (ms % 20 == 0 && ms / 20 < leavers.size()) {
        leavers.get(ms / 20).leave(GROUP);
      }
      mesh.runFor(MS);
      leavers.forEach(host -> host.freeze(!host.isIn(GROUP)));
    }

    assertThat(
            leavers.stream()
                .filter(host -> !host.all(Event.Left.class).getFirst().confirmed())
                .count())
        .as("leaves that ended unconfirmed")
        .isZero();
  }
}

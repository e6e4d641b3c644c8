package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.frame.DeviceFrame.Give;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.LeaveFrame.Subtotal;
import harrow.protocol.frame.LeaveFrame.Total;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.frame.StopSums;
import harrow.protocol.ordering.View;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B813: a leave is confirmed on each member's own word, and on nobody's word for another. */
class LeaveProofTest {
  private final Mesh mesh = new Mesh(1);

  @Test
  void aParentCannotAddASignerToTheTotal() {
    List<Host> hosts = mesh.group("ana", "bo", "cy", "di");
    Host leaver = hosts.getLast();
    mesh.runFor(SECOND);
    Implant inLeaver = new Implant(leaver);
    View view = inLeaver.view(GROUP);
    List<Total> forged = new ArrayList<>();
    inLeaver.rewrite(
        Total.class,
        total -> {
          forged.add(total);
          return Fields.with(
              total, "sums", new StopSums(view.roster().everyone(), total.sums().sums()));
        });

    hosts.get(2).freeze(true);
    leaver.leave(GROUP);

    assertThat(isConfirmed(leaver)).isFalse();
    assertThat(forged).isNotEmpty();
  }

  /** The sender has stopped in the leaver's last view, but has gone on to one that lists it too. */
  @Test
  void norSayThatAMemberOfALaterViewHasLeft() {
    List<Host> hosts = mesh.group("ana", "bo", "cy", "di");
    Host liar = hosts.getFirst();
    Host leaver = hosts.get(1);
    Host sender = hosts.get(2);
    mesh.runFor(SECOND);
    Implant inLeaver = new Implant(leaver);
    View last = inLeaver.view(GROUP);
    inLeaver.record(new ArrayList<>(), frame -> !(frame instanceof Install));
    hosts.getLast().leave(GROUP);
    mesh.await(
        SECOND,
        "a view of three",
        () -> sender.view(GROUP) instanceof Event.View view && view.members().size() == 3);
    long incarnation = last.roster().get(last.roster().indexOf(sender.name())).incarnation();
    List<SignedLeave> forged = List.of(SignedLeave.sign(liar.identity(), GROUP, incarnation, 0));

    sender.freeze(true);
    leaver.leave(GROUP);
    mesh.await(SECOND, "the leaver has let go of its key", () -> leaver.view(GROUP) == null);
    mesh.runFor(900 * MS);
    inLeaver.hear(liar, new Released(GROUP, last.id(), true, forged));
    inLeaver.hear(
        liar,
        new Gone(
            GROUP,
            last.roster().get(0).incarnation(),
            last.id(),
            last.roster().everyone(),
            false,
            forged));

    assertThat(isConfirmed(leaver)).isFalse();
  }

  @Test
  void aFalseTotalCostsAnHonestLeaveOnlyQuestions() {
    Host leaver = mesh.sites(2, 5, 5 * SECOND).getLast();
    new Implant(leaver)
        .rewrite(
            Total.class,
            total -> Fields.with(total, "sums", new StopSums(total.sums().signers(), List.of())));

    leaver.leave(GROUP);

    assertThat(isConfirmed(leaver)).isTrue();
  }

  @Test
  void soDoesAnEchoThatNeverReturns() {
    Host leaver = mesh.sites(2, 5, 5 * SECOND).getLast();
    new Implant(leaver).record(new ArrayList<>(), frame -> !(frame instanceof Total));

    leaver.leave(GROUP);

    assertThat(isConfirmed(leaver)).isTrue();
  }

  /** Neither it nor most of the others can make their pair keys. */
  @Test
  void aNewcomerLeavesBeforeAnyCredentialHasCome() {
    List<Host> hosts = new ArrayList<>(mesh.group("ana"));
    List<Address> seeds = List.of(hosts.getFirst().contact().address());
    for (int i = 0; i < 24; i++) {
      hosts.add(mesh.start(mesh.enrol("n" + i, GROUP), "site-" + i / 4, seeds).join(GROUP));
    }
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(10 * SECOND);
    Host newcomer = mesh.start(mesh.enrol("zed", GROUP), "site-2", seeds);
    hosts.add(newcomer);
    List<Frame> heard = new ArrayList<>();
    hosts.forEach(host -> new Implant(host).record(heard, frame -> !(frame instanceof Give)));
    newcomer.join(GROUP);
    mesh.awaitView(5 * SECOND, hosts);

    newcomer.leave(GROUP);

    assertThat(isConfirmed(newcomer)).isTrue();
    assertThat(heard).filteredOn(Gone.class::isInstance).as("members asked").hasSizeGreaterThan(5);
  }

  @Test
  void leaversOfTwoBlocksAskFewAndTheSumsStaySmall() {
    List<Host> hosts = mesh.sites(7, 10, 10 * SECOND);
    List<Host> leavers = List.of(hosts.get(10), hosts.getLast());
    List<Frame> heard = new ArrayList<>();
    hosts.forEach(host -> new Implant(host).record(heard, _ -> true));

    leavers.forEach(host -> host.leave(GROUP));

    assertThat(leavers).allMatch(this::isConfirmed);
    assertThat(heard).filteredOn(Gone.class::isInstance).hasSizeLessThan(20);
    assertThat(
            heard.stream()
                .filter(Subtotal.class::isInstance)
                .map(frame -> ((Subtotal) frame).sums().sums().size()))
        .contains(StopSums.BLOCK, hosts.size() - StopSums.BLOCK)
        .allMatch(size -> size <= StopSums.BLOCK);
  }

  private boolean isConfirmed(Host leaver) {
    mesh.await(6 * SECOND, "the leave ends", () -> !leaver.isIn(GROUP));
    return leaver.all(Event.Left.class).getFirst().confirmed();
  }
}

package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.TreeFrame.Absent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B1: after a confirmed leave nobody seals in the leaver's last view. Frames are only late. */
class ConfirmedLeaveTest {
  /** A slow roll call lists a member that answered it before the leaver's last view was made. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void beingListedInALaterViewProvesNothing(int seed) {
    Mesh mesh = new Mesh(seed);
    List<Host> hosts = mesh.sites(6, 1, 5 * SECOND);
    Host root = hosts.get(0);
    Host head = hosts.get(2);
    Host sender = hosts.get(3);
    Host leaver = hosts.get(4);
    Runnable release = holdUpFromTheNextCall(root, hosts.get(1));
    mesh.sever(root, head);
    mesh.sever(root, leaver);
    hosts.get(5).leave(GROUP);
    mesh.runFor(50 * MS);
    mesh.split(List.of(head, sender, leaver));
    mesh.awaitView(3 * SECOND, List.of(head, sender, leaver));
    String lastView = leaver.view(GROUP).view();

    // The split heals while that roll call is open. The sender has taken it, and so declines it.
    mesh.heal();
    // Below the slow member they would not be called.
    List.of(head, sender, leaver).forEach(host -> mesh.sever(hosts.get(1), host));
    mesh.await(3 * SECOND, "the call reaches the head", () -> head.view(GROUP) == null);
    leaver.leave(GROUP);
    mesh.runFor(50 * MS);
    mesh.split(List.of(sender));
    release.run();

    assertTrueEnding(mesh, leaver, sender, lastView);
  }

  /** It was said before the sender joined, and has lain in a stalled link since. */
  @Test
  void norDoesAnOldWordThatAMemberIsAbsent() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ana", "bo");
    Host sender = hosts.getFirst();
    Host leaver = hosts.getLast();
    mesh.runFor(SECOND);
    String lastView = leaver.view(GROUP).view();

    mesh.split(List.of(sender));
    leaver.leave(GROUP);
    mesh.runFor(50 * MS);
    new Implant(leaver).hear(sender, new Absent(GROUP));

    assertTrueEnding(mesh, leaver, sender, lastView);
  }

  /** The leaver answered for a later view, which the sender has installed and is cut off in. */
  @Test
  void norDoesHavingLeftItForAnotherThatListsTheLeaver() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ana", "bo", "cy", "di");
    Host leaver = hosts.get(1);
    Host sender = hosts.get(2);
    mesh.runFor(SECOND);
    new Implant(leaver).tamper((_, frame) -> frame instanceof Install ? List.of() : List.of(frame));
    hosts.getLast().leave(GROUP);
    mesh.await(
        SECOND,
        "a view of three",
        () -> sender.view(GROUP) instanceof Event.View view && view.members().size() == 3);
    String laterView = sender.view(GROUP).view();

    sender.freeze(true);
    leaver.leave(GROUP);
    mesh.await(6 * SECOND, "the leave ends", () -> !leaver.isIn(GROUP));
    mesh.split(List.of(sender));
    sender.freeze(false);

    assertTrueEnding(mesh, leaver, sender, laterView);
  }

  /** B2401: the same for a prepared view, whose early call had stopped nobody. */
  @Test
  void norIfTheLeaverHadOnlyAnsweredAnEarlyCall() {
    Mesh mesh = new Mesh(1, MS).withCrossings(40 * MS).withUplinks(10_000_000);
    List<Host> hosts = mesh.sites(4, 1, 15 * SECOND);
    Host leaver = hosts.get(1);
    Host sender = hosts.get(2);
    Host lost = hosts.get(3);
    Runnable talk =
        () -> {
          List.of(hosts.getFirst(), leaver, lost).forEach(host -> host.send(GROUP, "chatter"));
          mesh.runFor(20 * MS);
        };
    IntStream.range(0, 100).forEach(_ -> talk.run());
    new Implant(leaver).tamper((_, frame) -> frame instanceof Install ? List.of() : List.of(frame));
    mesh.split(List.of(lost));
    for (int i = 0; i < 150 && sender.count(Counter.VIEWS_PREPARED) == 0; i++) {
      talk.run();
    }
    mesh.await(SECOND, "the prepared view", () -> sender.view(GROUP) != null);
    assertThat(sender.count(Counter.VIEWS_PREPARED)).isOne();
    String preparedView = sender.view(GROUP).view();

    // The root's next call is late. The lost member can be asked again, and has stopped.
    new Implant(sender).tamper((_, frame) -> frame instanceof Call ? List.of() : List.of(frame));
    mesh.heal();
    List.of(hosts.getFirst(), sender).forEach(host -> mesh.sever(host, lost));
    leaver.leave(GROUP);

    assertTrueEnding(mesh, leaver, sender, preparedView);
  }

  /** The sender answers the root, and then a rival, for which the leaver has answered too. */
  @Test
  void norDoesAnAnswerThatARivalsViewHasFollowed() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.sites(6, 1, 5 * SECOND);
    Host root = hosts.get(0);
    Host rival = hosts.get(2);
    Host sender = hosts.get(3);
    Host leaver = hosts.get(4);
    Runnable release = holdUpFromTheNextCall(root, hosts.get(1));
    new Implant(leaver).tamper((_, frame) -> frame instanceof Install ? List.of() : List.of(frame));
    mesh.sever(root, rival);
    mesh.sever(root, leaver);
    hosts.get(5).leave(GROUP);
    mesh.runFor(50 * MS);
    mesh.split(List.of(rival, sender, leaver));
    mesh.await(3 * SECOND, "the rival's view", () -> sender.view(GROUP) != null);
    String rivalsView = sender.view(GROUP).view();

    sender.freeze(true);
    rival.restart(rival.disk());
    mesh.heal();
    leaver.leave(GROUP);
    mesh.runFor(1500 * MS);
    release.run();
    mesh.await(6 * SECOND, "the leave ends", () -> !leaver.isIn(GROUP));
    mesh.split(List.of(sender));
    sender.freeze(false);

    assertTrueEnding(mesh, leaver, sender, rivalsView);
  }

  /** The same, where the leaver is the rival, and is still fetching the last messages. */
  @Test
  void norIfThatViewIsTheLeaversOwn() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.sites(5, 1, 5 * SECOND);
    Host root = hosts.get(0);
    Host leaver = hosts.get(2);
    Host sender = hosts.get(3);
    Runnable release = holdUpFromTheNextCall(root, hosts.get(1));
    new Implant(leaver)
        .record(new ArrayList<>(), frame -> !(frame instanceof Ordered || frame instanceof Tail));
    root.send(GROUP, "the tail");
    mesh.runFor(50 * MS);
    mesh.sever(root, leaver);
    hosts.get(4).leave(GROUP);
    mesh.runFor(50 * MS);
    mesh.split(List.of(leaver, sender));
    mesh.await(3 * SECOND, "the rival's view", () -> sender.view(GROUP) != null);
    String rivalsView = sender.view(GROUP).view();
    sender.freeze(true);
    leaver.leave(GROUP);
    mesh.runFor(900 * MS);
    mesh.heal();
    mesh.runFor(600 * MS);
    release.run();
    mesh.await(6 * SECOND, "the leave ends", () -> !leaver.isIn(GROUP));
    mesh.split(List.of(sender));
    sender.freeze(false);
    assertTrueEnding(mesh, leaver, sender, rivalsView);
  }

  /** Returns what lets the root's frames through to that child after all. */
  private static Runnable holdUpFromTheNextCall(Host root, Host child) {
    Implant slow = new Implant(child);
    List<Frame> late = new ArrayList<>();
    slow.tamper((from, frame) ->
        from.equals(root.name()) && (frame instanceof Call || !late.isEmpty()) && late.add(frame)
            ? List.of()
            : List.of(frame));
    return () -> {
      slow.tamper((_, frame) -> List.of(frame));
      late.forEach(frame -> slow.hear(root, frame));
    };
  }

  private static void assertTrueEnding(Mesh mesh, Host leaver, Host sender, String lastView) {
    mesh.await(6 * SECOND, "the leave ends", () -> !leaver.isIn(GROUP));
    boolean confirmed = leaver.all(Event.Left.class).getFirst().confirmed();
    boolean stillThere = sender.view(GROUP) != null && sender.view(GROUP).view().equals(lastView);
    sender.send(GROUP, "not for the leaver");

    assertThat(confirmed && stillThere && sender.count(Counter.MESSAGES_SENT) > 0)
        .as(
            "the leave was confirmed, and then a message was sealed in a view that lists the leaver")
        .isFalse();
  }
}

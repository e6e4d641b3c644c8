package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Install;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B841: a member that has not been running cannot know who has left meanwhile (O13). */
class BackFromPauseTest {
  private final Mesh mesh = new Mesh(1);
  private final List<Host> members = mesh.group("ana", "bo", "cy", "di");
  private final Host root = members.get(0);
  private final Host sleeper = members.get(1);
  private final Host leaver = members.get(2);

  BackFromPauseTest() {
    mesh.runFor(5 * SECOND);
    members.forEach(Host::forgetEvents);
  }

  @Test
  void itSealsNothingUnderTheKeyOfAConfirmedLeaver() {
    sleepThroughALeave();

    assertNextSendWaitsForAView();
  }

  @Test
  void norInAViewWhoseInstallWaitedInItsSocket() {
    Implant inSleeper = new Implant(sleeper);
    List<Frame> frames = new ArrayList<>();
    inSleeper.record(frames, frame -> !(frame instanceof Install));
    members.getLast().leave(GROUP);
    mesh.await(5 * SECOND, "an install", () -> frames.stream().anyMatch(Install.class::isInstance));
    sleepThroughALeave();

    inSleeper.record(new ArrayList<>(), _ -> true);
    sleeper.status();
    frames.stream().filter(Install.class::isInstance).forEach(each -> inSleeper.hear(root, each));

    assertThat(sleeper.view(GROUP).members()).hasSize(3);
    assertNextSendWaitsForAView();
  }

  @Test
  void aViewThatOutlastsThePauseIsOpenAgainBeforeAnySendAsks() {
    members.forEach(member -> member.freeze(true));
    mesh.runFor(600 * MS);
    members.forEach(member -> member.freeze(false));
    mesh.runFor(SECOND);

    sleeper
        .engine()
        .send(mesh.nowUs(), GROUP, new Send(1, 1, new Payload(new byte[1], false), 0, 0));
    mesh.runFor(SECOND);

    assertThat(sleeper.all(Event.Rekeying.class)).isEmpty();
    assertThat(sleeper.results()).singleElement().isInstanceOf(Result.Stable.class);
  }

  private void sleepThroughALeave() {
    sleeper.freeze(true);
    mesh.runFor(5 * SECOND);
    leaver.leave(GROUP);
    mesh.runFor(5 * SECOND);
    assertThat(leaver.all(Event.Left.class)).singleElement().matches(Event.Left::confirmed);
    sleeper.freeze(false);
  }

  private void assertNextSendWaitsForAView() {
    sleeper.send(GROUP, "not for the leaver");
    assertThat(sleeper.count(Counter.MESSAGES_SENT)).as("sealed under the leaver's key").isZero();
    mesh.await(10 * SECOND, "an outcome", () -> !sleeper.results().isEmpty());
    assertThat(sleeper.results()).singleElement().isInstanceOf(Result.Stable.class);
  }
}

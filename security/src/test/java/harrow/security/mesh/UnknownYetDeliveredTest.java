package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.StreamFrame.Ordered;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A member answers a roll call with the sender, never has its install, and goes to another side.
 */
class UnknownYetDeliveredTest {
  private final Mesh mesh = new Mesh(1);
  private final List<Host> hosts = mesh.group("ana", "bo", "cy");
  private final Host sequencer = hosts.get(0);
  private final Host sender = hosts.get(1);
  private final Host named = hosts.get(2);

  @Test
  void itIsNotNamedInMovedWithWhenTheOutcomeComes() {
    play(() -> {});
    assertThat(outcome().proved()).isTrue();
    assertThat(latestViewAtTheOutcome().movedWith())
        .as("named in moved_with")
        .noneMatch(label -> label.startsWith(named + "/"));
  }

  /** B19: it cannot wait to learn who has really moved with it, so it must claim nothing. */
  @Test
  void aSenderThatLeavesMeanwhileIsToldThatNothingIsKnown() {
    play(() -> sender.leave(GROUP));
    assertThat(outcome().proved()).isFalse();
  }

  private Result.Unknown outcome() {
    return (Result.Unknown) sender.results().getFirst();
  }

  private void play(Runnable onceCutOff) {
    mesh.runFor(SECOND);
    Implant inNamed = new Implant(named);
    inNamed.tamper((_, frame) ->
        frame instanceof Ordered || frame instanceof Install ? List.of() : List.of(frame));
    new Implant(sender).tamper((_, frame) -> frame instanceof Ordered ? List.of() : List.of(frame));
    sender.forgetEvents();
    sender.send(GROUP, "evacuate");
    mesh.runFor(50 * MS);
    sequencer.freeze(true);
    mesh.await(5 * SECOND, "a view", () -> !sender.all(Event.View.class).isEmpty());
    assertThat(sender.view(GROUP).movedWith()).anyMatch(label -> label.startsWith(named + "/"));

    assertThat(sender.results()).as("an outcome while it is named").isEmpty();

    mesh.runFor(50 * MS);
    String sendersView = sender.view(GROUP).view();
    mesh.split(List.of(sender));
    onceCutOff.run();
    inNamed.tamper((_, frame) -> List.of(frame));
    sequencer.freeze(false);
    mesh.awaitView(10 * SECOND, List.of(sequencer, named));
    mesh.await(5 * SECOND, "an outcome", () -> !sender.results().isEmpty());

    assertThat(named.heard()).containsExactly(sender + ": evacuate");
    assertThat(sender.results()).singleElement().isInstanceOf(Result.Unknown.class);
    assertThat(named.all(Event.View.class)).map(Event.View::view).doesNotContain(sendersView);
  }

  private Event.View latestViewAtTheOutcome() {
    return sender.all(Event.class).stream()
        .takeWhile(event -> !(event instanceof Event.Outcome))
        .filter(Event.View.class::isInstance)
        .map(Event.View.class::cast)
        .toList()
        .getLast();
  }
}

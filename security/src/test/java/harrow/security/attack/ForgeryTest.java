package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.ordering.View;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import org.junit.jupiter.api.Test;

/** O7, A7: with default settings, no name is vouched for falsely, and a forgery comes to light. */
class ForgeryTest {
  private final Mesh mesh = new Mesh(7);
  private final List<Host> members = mesh.group("ana", "bo", "cy", "di");
  private final Host root = members.get(0);
  private final Host victim = members.get(1);
  private final Host liar = members.get(2);
  private final Host reader = members.get(3);
  private final Implant hand = new Implant(liar);
  private final View view = hand.view(GROUP);
  private final Entry forged =
      Implant.seal(view, view.roster().indexOf(victim.name()), 1, "\1retreat".getBytes(UTF_8));

  @Test
  void aQuietGroupsSendersAreProved() {
    for (int i = 0; i < 300; i++) {
      victim.send(GROUP, "report");
      mesh.runFor(10 * MS);
    }
    mesh.runFor(SECOND);
    assertThat(reader.all(Event.Message.class)).hasSize(300).allMatch(Event.Message::proved);
  }

  @Test
  void inABusyOneOnlyUrgentMessagesAre() {
    for (int i = 0; i < 1000; i++) {
      victim.send(GROUP, "report");
      mesh.runFor(MS);
    }
    mesh.runFor(50 * MS);
    assertThat(reader.all(Event.Message.class).getLast().proved()).isFalse();

    victim.send(GROUP, "mayday", Priority.URGENT);
    mesh.runFor(100 * MS);
    assertThat(reader.heard().getLast()).isEqualTo(victim + ": mayday");
    assertThat(reader.all(Event.Message.class).getLast().proved()).isTrue();
  }

  @Test
  void aForgeryIsNotProvedAndIsDisownedBeforeTheNextSendIsConfirmed() {
    hand.say(root, new Submit(view.id(), List.of(forged)));
    mesh.await(SECOND, "the forgery", () -> !root.heard().isEmpty());
    reader.send(GROUP, "retreating");
    mesh.await(5 * SECOND, "an outcome", () -> !reader.results().isEmpty());

    assertThat(reader.all(Event.Message.class).getFirst().proved()).isFalse();
    assertThat(forgeriesBeforeTheOutcome())
        .containsExactly(new Event.Forgery(GROUP, view.label(), 1, victim.view(GROUP).me()));
  }

  @Test
  void aRootThatWithholdsTheObjectionGetsNothingConfirmed() {
    new Implant(root)
        .tamper((from, frame) ->
            from.equals(victim.name()) && frame instanceof Submit ? List.of() : List.of(frame));
    hand.say(root, new Submit(view.id(), List.of(forged)));
    mesh.runFor(2 * SECOND);
    reader.send(GROUP, "retreating");
    mesh.await(60 * SECOND, "an outcome", () -> !reader.results().isEmpty());

    assertThat(((Result.Partial) reader.results().getFirst()).missing())
        .anyMatch(label -> label.startsWith(victim + "/"));
  }

  /** The victim never sees it. The reader finds that the others have had another order. */
  @Test
  void oneThatIsShownToASingleMemberComesToLightToo() {
    mesh.safety.checkOnlyKeys();
    root.send(GROUP, "hold the line");
    new Implant(reader).hear(liar, new Ordered(view.id(), 1, -1, List.of(forged)));
    mesh.runFor(SECOND);
    reader.send(GROUP, "retreating");
    mesh.await(60 * SECOND, "an outcome", () -> !reader.results().isEmpty());

    assertThat(reader.heard().getFirst()).isEqualTo(victim + ": retreat");
    assertThat(reader.results().getFirst()).isInstanceOf(Result.Partial.class);
    assertThat(forgeriesBeforeTheOutcome())
        .isNotEmpty()
        .allMatch(forgery -> forgery.view().equals(view.label()) && forgery.seq() == 0);
  }

  private List<Event.Forgery> forgeriesBeforeTheOutcome() {
    return reader.all(Event.class).stream()
        .takeWhile(event -> !(event instanceof Event.Outcome))
        .filter(Event.Forgery.class::isInstance)
        .map(Event.Forgery.class::cast)
        .toList();
  }
}

package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Digest;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.ordering.View;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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
  @OpenBug(id = "B1024", failsWith = "retreat")
  void norIsItDeliveredAtAll() {
    hand.say(root, new Submit(view.id(), List.of(forged)));
    mesh.runFor(SECOND);

    assertThat(reader.heard()).isEmpty();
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

  /** The victim has meanwhile objected in a view without the reader. */
  @Test
  void aReaderThatWasCutOffHearsTheObjectionWhenItIsBack() {
    new Implant(reader)
        .rewrite(
            Ordered.class,
            run -> {
              if (run.view() == view.id()) {
                mesh.split(List.of(reader));
              }
              return run;
            });
    hand.say(root, new Submit(view.id(), List.of(forged)));
    mesh.awaitView(10 * SECOND, List.of(root, victim, liar));
    mesh.awaitView(10 * SECOND, List.of(reader));
    mesh.runFor(SECOND);
    mesh.heal();
    mesh.awaitView(10 * SECOND, members);
    reader.send(GROUP, "retreating");
    mesh.runFor(2 * SECOND);

    Event.Forgery objection = new Event.Forgery(GROUP, view.label(), 1, victim.view(GROUP).me());
    assertThat(reader.heard()).startsWith(victim + ": retreat");
    assertThat(reader.results()).singleElement().isInstanceOf(Result.Stable.class);
    assertThat(forgeriesBeforeTheOutcome()).containsExactly(objection);
    assertThat(root.all(Event.Forgery.class)).containsExactly(objection);
  }

  /** The root hides a message from the victim, and then the victim's objection from its sender. */
  @Test
  void anObjectionThatOnlyItsMakerHearsDoesNotLetItVouchForWhatItMissed() {
    mesh.safety.checkOnlyKeys();
    Implant inRoot = new Implant(root);
    inRoot.rewrite(
        Answer.class, answer -> withHistory(answer, inRoot.view(GROUP).stability().digest()));
    hideFrom(victim, run -> run.view() == view.id());
    hideFrom(reader, run -> run.view() != view.id() && root.view(GROUP).members().size() == 5);
    reader.send(GROUP, "evacuate");

    List<Host> all = new ArrayList<>(members);
    for (int i = 0; i < 2; i++) {
      mesh.runFor(200 * MS);
      String name = ImpersonationTest.nameRankedAfter(root, "new" + i);
      all.add(mesh.start(mesh.enrol(name, GROUP), "").join(GROUP));
      mesh.awaitView(10 * SECOND, all);
    }
    mesh.await(60 * SECOND, "an outcome", () -> !reader.results().isEmpty());

    assertThat(victim.heard()).isEmpty();
    Outcomes.assertTrue(reader, "evacuate", members);
  }

  /** The sequencer drops the first for its used counter, and numbers the second. */
  @Test
  void aMessageThatOvertakesItsPredecessorIsNotProvedToBeLost() {
    Entry junk = forged.with(new byte[] {1});
    hand.say(root, new Submit(view.id(), List.of(junk)));
    mesh.runFor(SECOND);
    victim.send(GROUP, "first");
    victim.send(GROUP, "second");
    mesh.await(60 * SECOND, "both outcomes", () -> victim.results().size() == 2);

    assertThat(reader.heard()).containsExactly(victim + ": second");
    assertThat(victim.results().getLast()).isEqualTo(new Result.Unknown(view.label(), false));
  }

  @Test
  void aVictimsOwnUrgentMessagesDoNotKeepItsObjectionBack() {
    new Implant(root)
        .tamper((from, frame) ->
            from.equals(victim.name()) && frame instanceof Submit its && its.view() == view.id()
                ? List.of()
                : List.of(frame));
    hand.say(root, new Submit(view.id(), List.of(forged)));
    for (int i = 0; i < 500; i++) {
      victim.send(GROUP, "mayday", Priority.URGENT);
      mesh.runFor(2 * MS);
    }

    assertThat(reader.all(Event.Forgery.class))
        .containsExactly(new Event.Forgery(GROUP, view.label(), 1, victim.view(GROUP).me()));
  }

  /** O11: each takes as long to check as a signature does. */
  @Test
  void falseCredentialsInMessagesAreCheckedOnlySoManyAtATime() {
    mesh.safety.checkOnlyKeys();
    int introduced = 64;
    byte[] plain =
        new Writer(256).number(introduced).blob(victim.identity().credential().encode()).toBytes();
    List<Entry> flood =
        IntStream.rangeClosed(1, 300)
            .mapToObj(counter -> Implant.seal(view, view.me(), counter, plain))
            .toList();

    new Implant(reader).hear(liar, new Ordered(view.id(), 1, -1, flood));

    assertThat(reader.heard()).hasSizeBetween(1, 128);
  }

  private static void hideFrom(Host member, Predicate<Ordered> hidden) {
    new Implant(member)
        .rewrite(
            Ordered.class,
            run ->
                hidden.test(run)
                    ? Fields.with(
                        run,
                        "entries",
                        run.entries().stream().map(entry -> entry.with(new byte[0])).toList())
                    : run);
  }

  private static Answer withHistory(Answer answer, Digest history) {
    List<Party> parties =
        answer.parties().stream()
            .map(party ->
                new Party(Fields.with(party.holding(), "history", history), party.members()))
            .toList();
    return Fields.with(answer, "parties", parties);
  }

  private List<Event.Forgery> forgeriesBeforeTheOutcome() {
    return reader.all(Event.class).stream()
        .takeWhile(event -> !(event instanceof Event.Outcome))
        .filter(Event.Forgery.class::isInstance)
        .map(Event.Forgery.class::cast)
        .toList();
  }
}

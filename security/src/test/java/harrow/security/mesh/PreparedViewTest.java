package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** V21, V22, O19: four sites of two, with a crossing of 40 ms, where everybody keeps sending. */
class PreparedViewTest {
  private final Mesh mesh = new Mesh(1, MS).withCrossings(40 * MS).withUplinks(10_000_000);
  private final List<Host> hosts = mesh.sites(4, 2, 15 * SECOND);
  private final List<Host> rootsSide = hosts.subList(0, 4);
  private final List<Host> farSide = hosts.subList(4, 8);
  private final List<String> said = new ArrayList<>();

  PreparedViewTest() {
    hosts.forEach(Host::forgetEvents);
    talk(hosts, 2 * SECOND);
  }

  private void talk(List<Host> senders, long forUs) {
    for (long untilUs = mesh.nowUs() + forUs; mesh.nowUs() < untilUs; mesh.runFor(20 * MS)) {
      for (Host host : senders) {
        host.send(GROUP, "order " + said.size());
        said.add(host.name() + ": order " + said.size());
      }
    }
  }

  @Test
  void bothSidesOfASplitInstallTheViewsThatTheyPrepared() {
    mesh.split(farSide);
    talk(hosts, 3 * SECOND);

    mesh.awaitView(0, rootsSide);
    mesh.awaitView(0, farSide);
    assertThat(hosts)
        .allSatisfy(host -> {
          assertThat(host.all(Event.View.class)).hasSize(1);
          assertThat(host.count(Counter.VIEWS_PREPARED)).isEqualTo(1);
        });
  }

  @Test
  void onTheSequencersSideEverySendIsDeliveredOnceAndInOrder() {
    mesh.split(farSide);
    talk(hosts, 3 * SECOND);
    mesh.runFor(SECOND);

    for (Host sender : rootsSide) {
      Predicate<String> its = text -> text.startsWith(sender.name() + ": ");
      List<String> sent = said.stream().filter(its).toList();
      assertThat(sender.results())
          .hasSameSizeAs(sent)
          .hasOnlyElementsOfTypes(Result.Stable.class, Result.Partial.class);
      rootsSide.forEach(host -> assertThat(host.heard()).filteredOn(its).isEqualTo(sent));
    }
  }

  @Test
  void whatTheLostSequencerMayHaveNumberedIsNotSentAgain() {
    mesh.split(farSide);
    talk(hosts, 3 * SECOND);
    mesh.runFor(SECOND);

    Host sender = farSide.getLast();
    String view = sender.view(GROUP).view();
    assertThat(sender.results())
        .hasAtLeastOneElementOfType(Result.Unknown.class)
        .hasSize(said.size() / hosts.size());
    long inOldView =
        sender.all(Event.Message.class).stream()
            .filter(message -> !message.view().equals(view))
            .count();
    assertThat(sender.heard().stream().skip(inOldView))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(rootsSide.getFirst().heard());
  }

  /** B2682: on busy machines the view comes long after the verdict, as this late answer has it. */
  @Test
  void whatIsSentWhileThatSideAwaitsItsViewIsKeptForIt() {
    Host sender = farSide.get(1);
    List<Frame> answers = new ArrayList<>();
    Implant root = new Implant(farSide.getFirst());
    root.tamper((from, frame) ->
        frame instanceof Answer && from.equals(sender.name()) && answers.add(frame)
            ? List.of()
            : List.of(frame));
    mesh.split(farSide);
    talk(hosts, 500 * MS);
    int earlier = said.size();

    talk(List.of(sender), 1500 * MS);
    assertThat(sender.all(Event.View.class)).isEmpty();
    root.tamper((_, frame) -> List.of(frame));
    root.hear(sender, answers.getLast());
    mesh.runFor(2 * SECOND);

    mesh.awaitView(0, farSide);
    assertThat(farSide.getLast().heard()).containsAll(said.subList(earlier, said.size()));
  }

  /** It comes from a view that the sequencer has left, so its cut is not that view's end. */
  @Test
  void norIsWhatItNumberedWhileTheSenderSlept() {
    mesh.runFor(SECOND);
    Host sleeper = farSide.getLast();
    sleeper.send(GROUP, "once");
    mesh.runFor(20 * MS);
    sleeper.freeze(true);
    mesh.runFor(2500 * MS);
    sleeper.freeze(false);
    mesh.runFor(10 * SECOND);

    mesh.awaitView(0, hosts);
    assertThat(hosts.getFirst().heard()).containsOnlyOnce(sleeper.name() + ": once");
  }

  @Test
  void aSendThatNamesItsViewIsNotSealedInTheNext() {
    Host sender = rootsSide.getLast();
    String view = sender.view(GROUP).view();
    mesh.split(farSide);
    int sends = sendFor(sender, 2 * SECOND, 30_000, view);
    mesh.runFor(SECOND);

    assertThat(sender.count(Counter.VIEWS_PREPARED)).isEqualTo(1);
    assertThat(sender.all(Event.Message.class)).extracting(Event.Message::view).containsOnly(view);
    assertThat(sender.results())
        .hasSize(said.size() / hosts.size() + sends)
        .contains(new Result.Unknown(view, true));
  }

  /** B847: a send that is still on its way to the root when the view is decided. */
  @Test
  void norIsOneWhoseHoldHasRunOut() {
    Host sender = rootsSide.getLast();
    mesh.split(farSide);
    long before = sender.count(Counter.MESSAGES_SENT);
    int sends = sendFor(sender, 2 * SECOND, 0, "");
    mesh.runFor(SECOND);

    long refused = sender.results().stream().filter(Result.Refused.class::isInstance).count();
    assertThat(sender.count(Counter.VIEWS_PREPARED)).isEqualTo(1);
    assertThat(sender.count(Counter.MESSAGES_SENT) - before)
        .as("sealed")
        .isEqualTo(sends - refused);
  }

  @Test
  void aHeadHasTheRootPrepareForTheLossOfItsLeaf() {
    hosts.getLast().kill();
    List<Host> rest = hosts.subList(0, 7);
    talk(rest, 3 * SECOND);

    mesh.awaitView(0, rest);
    assertThat(hosts.getFirst().count(Counter.VIEWS_PREPARED)).isEqualTo(1);
  }

  @Test
  void aFadeChangesNothingAlthoughAViewWasPrepared() {
    long exchanges = hosts.getFirst().count(Counter.REKEY_DH);
    mesh.split(farSide);
    talk(hosts, 400 * MS);
    sendFor(farSide.getLast(), 80 * MS, 0, "");
    mesh.heal();
    talk(hosts, SECOND);
    mesh.runFor(6 * SECOND);

    assertThat(hosts.getFirst().count(Counter.REKEY_DH)).isGreaterThan(exchanges);
    assertThat(hosts)
        .allSatisfy(host -> {
          assertThat(host.all(Event.Rekeying.class)).isEmpty();
          assertThat(host.results()).hasOnlyElementsOfType(Result.Stable.class);
          assertThat(host.heard()).containsAll(said);
        });
  }

  private int sendFor(Host sender, long forUs, long holdMs, String view) {
    int sends = (int) (forUs / (10 * MS));
    for (int i = 1; i <= sends; i++) {
      sender
          .engine()
          .send(
              mesh.nowUs(),
              GROUP,
              new Send(-i, 1, new Payload(new byte[1], false), holdMs, 0, Priority.NORMAL, view));
      mesh.runFor(10 * MS);
    }
    return sends;
  }
}

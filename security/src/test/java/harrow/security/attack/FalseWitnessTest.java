package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.attack.Outcomes.assertTrue;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Secret;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B36: a joiner speaks for members of a view that it was never in, and whose key it never had. */
class FalseWitnessTest {
  /** It needs an ordinary split, and knows only what a lead and a call tell any child. */
  @Nested
  class AsAChild {
    private final Mesh mesh = new Mesh(7);
    private final List<Host> members = mesh.group("ana", "bo", "cy", "di", "eve");
    private final Host root = members.getFirst();
    private final Host last = members.getLast();

    @Test
    void itCannotAcknowledgeForOneThatIsCutOff() {
      board(1, places(4), places());
      mesh.split(List.of(last));
      root.send(GROUP, "evacuate");
      mesh.runFor(30 * SECOND);

      assertTrue(root, "evacuate", members);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norConfirmALeaveByAnsweringForItOrSayingThatItHasLeft(boolean left) {
      Host leaver = members.get(1);
      String leaversKey = leaver.view(GROUP).keyId();
      board(0, left ? places(3) : places(3, 4), left ? places(4) : places());
      members.get(3).freeze(true);
      last.freeze(true);
      leaver.leave(GROUP);
      mesh.await(6 * SECOND, "the leave ends", () -> !leaver.isIn(GROUP));

      // It has yet to find out. The leaver's key is open there, and only its pause holds a send.
      mesh.split(List.of(last));
      last.freeze(false);
      last.send(GROUP, "under the leaver's key");
      assertThat(last.status().groups())
          .singleElement()
          .satisfies(group -> {
            assertThat(group.phase()).isEqualTo("open");
            assertThat(group.keyId()).isEqualTo(leaversKey);
            assertThat(group.heldBecause()).contains("may have departed");
          });
      assertThat(leaver.all(Event.Left.class)).map(Event.Left::confirmed).containsExactly(false);
    }

    private static BitSet places(int... each) {
      BitSet places = new BitSet();
      IntStream.of(each).forEach(places::set);
      return places;
    }

    /** It answers the first call for itself, and for these members of the root's view. */
    private void board(long delivered, BitSet places, BitSet departed) {
      Stowaway liar = new Stowaway(mesh, "mallory");
      long view = new Implant(root).view(GROUP).id();
      liar.hand.tamper((_, frame) -> {
        if (frame instanceof Call call) {
          Answer own = Stowaway.answer(0, new byte[0], Usurper.entryOf(liar.host));
          List<Party> parties =
              List.of(
                  own.parties().getFirst(),
                  new Party(
                      new Holding(view, delivered, delivered, departed),
                      new Delta(call.bases().getFirst(), places, List.of())));
          byte[] key = Secret.random(mesh.entropy).blind();
          liar.hand.say(root, new Answer(GROUP, call.attempt(), key, parties, List.of()));
          liar.hand.tamper((_, _) -> List.of());
        }
        return List.of();
      });
      liar.hand.say(root, new Attach(GROUP));
      mesh.runFor(100 * MS);
    }
  }

  @Nested
  class AsTheRoot {
    private final Usurper usurper = new Usurper();
    private final Siege siege = usurper.siege;
    private final Host victim = usurper.victim;
    private final Member[] old = siege.view.roster().members().toArray(Member[]::new);
    private final Roster roster = usurper.rosterWith(old[0], old[1], old[2]);

    /** It lists everybody, with that floor, and says that they have all installed its view. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void itCannotMakeAMessageOfTheOldViewStable(int floor) {
      Implant inRoot = siege.implants.get(siege.root());
      siege.implants.get(siege.members.get(1)).record(siege.frames, _ -> false);
      victim.send(GROUP, "evacuate");
      siege.mesh.runFor(100 * MS);
      assertThat(inRoot.view(GROUP).delivered()).isOne();
      seize();

      install(usurper.origin(roster, floor, 1, old));
      assertThat(usurper.victimHasInstalled()).isTrue();
      usurper.say(new Ordered(siege.implants.get(victim).view(GROUP).id(), 0, 0, List.of()));
      siege.mesh.runFor(15 * SECOND);

      assertTrue(victim, "evacuate", siege.members);
    }

    /** A member that came from the other would install it, and be named as having moved along. */
    @Test
    void norListAMemberAsComingFromTwoViews() {
      seize();

      Holding other = new Holding(usurper.view + 1, 0, 0, new BitSet());
      install(
          usurper.origin(roster, 0, 0, old), new Origin(other, roster.placesOf(List.of(old[0]))));

      assertThat(usurper.victimHasInstalled()).isFalse();
    }

    private void seize() {
      siege.members.subList(0, 3).forEach(other -> siege.mesh.sever(other, victim));
      usurper.seize(Cause.MERGE);
      siege.mesh.await(SECOND, "an answer", () -> !usurper.answers().isEmpty());
    }

    private void install(Origin... origins) {
      usurper.say(usurper.install(roster, roster.indexOf(usurper.ownEntry), origins));
    }
  }

  /** The proofs must cost an honest merge no outcome, wherever it finds the messages. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void anHonestMergeOfBusySidesLeavesEverySendStable(int seed) {
    Mesh mesh = new Mesh(seed, 30 * MS);
    List<Host> hosts = mesh.sites(4, 3, 10 * SECOND);
    List<Host> side = IntStream.range(0, 6).mapToObj(i -> hosts.get(2 * i)).toList();
    mesh.split(side);
    mesh.runFor(10 * SECOND);
    mesh.heal();

    int sends = 0;
    for (; !Mesh.shareView(GROUP, hosts) && sends < 2000; sends++) {
      hosts.get(sends % hosts.size()).send(GROUP, "x");
      mesh.runFor(5 * MS);
    }
    mesh.runFor(SECOND);

    assertThat(Mesh.shareView(GROUP, hosts)).isTrue();
    assertThat(hosts.stream().flatMap(host -> host.results().stream()))
        .hasSize(sends)
        .noneMatch(Result.Partial.class::isInstance);
  }

  /** The member that finds the view settled need not be the root of the tree any more. */
  @Test
  void theProofsComeDownThoughTheSequencerHangsFromANewcomer() {
    Mesh mesh = new Mesh(7);
    List<Host> hosts = mesh.sites(3, 1, 5 * SECOND);
    Host root = hosts.get(0);
    Host sender = hosts.get(1);
    Stowaway newcomer = new Stowaway(mesh, "newcomer");
    mesh.split(List.of(hosts.get(2)));
    mesh.awaitView(5 * SECOND, hosts.subList(0, 2));

    // The sender has its own message back only after it has answered, so that is beyond the floor.
    List<Frame> late = new ArrayList<>();
    Implant inSender = new Implant(sender);
    inSender.tamper(
        (_, frame) -> frame instanceof Ordered && late.add(frame) ? List.of() : List.of(frame));
    sender.send(GROUP, "evacuate");
    mesh.heal();
    mesh.await(
        10 * SECOND,
        "a merge",
        () -> root.view(GROUP) instanceof Event.View view && view.members().size() == 3);
    newcomer.hand.say(root, new Hello(GROUP, new Place(List.of(0L), true), true));
    mesh.runFor(50 * MS);
    inSender.tamper((_, frame) -> List.of(frame));
    late.forEach(frame -> inSender.hear(root, frame));
    mesh.runFor(SECOND);

    assertThat(sender.results()).singleElement().isInstanceOf(Result.Stable.class);
  }
}

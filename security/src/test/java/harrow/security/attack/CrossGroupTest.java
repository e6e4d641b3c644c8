package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Secret;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.frame.NodeFrame.Claim;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Contact;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * V15. The members of two groups share their links, and one group's frames must not get a link
 * reset. The floods arrive at one instant, as they would on a fast link that feeds a thin one.
 */
class CrossGroupTest {
  private static final String OTHER = "ops-command";

  /** All but the last hundredth of what a link's queue holds. */
  private static final int QUEUE_BYTES = (12 << 20) / 100 * 99;

  private final Mesh mesh = new Mesh(1);
  private final List<Host> members = mesh.group("ana", "bo", "cy", "di", "eve");
  private final Host root = members.getFirst();
  private final Host relay = members.getLast();
  private final Implant inRelay = new Implant(relay);
  private final Stowaway mallory = new Stowaway(mesh, "mallory");

  CrossGroupTest() {
    members.forEach(member -> member.join(OTHER));
    mesh.await(10 * SECOND, "the other group", () -> Mesh.shareView(OTHER, members));
    mesh.runFor(5 * SECOND);
    members.forEach(Host::forgetEvents);
  }

  @AfterEach
  void theOtherGroupWentOnInItsView() {
    relay.send(OTHER, "still here");
    mesh.runFor(5 * SECOND);

    for (Host member : members) {
      assertThat(member.all(Event.Rekeying.class)).noneMatch(end -> end.group().equals(OTHER));
    }
    assertThat(relay.results()).singleElement().isInstanceOf(Result.Stable.class);
  }

  /** The relay's own entry would take the answer that it passes on over the limit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerThatFillsAFrameIsRefused(boolean partiesHaveMembers) {
    List<Frame> toRoot = new ArrayList<>();
    new Implant(root).record(toRoot, _ -> true);
    mallory.hand.tamper((_, frame) -> {
      if (frame instanceof Call call) {
        mallory.hand.say(relay, paddedAnswer(call.attempt(), partiesHaveMembers));
      }
      return List.of();
    });
    mallory.hand.say(relay, new Attach(GROUP));
    mallory.hand.say(relay, new Report(GROUP, 0, 0, none(), none(), new BitSet(), 1, Need.FROZEN));

    mesh.runFor(5 * SECOND);

    assertThat(toRoot)
        .as("the relay answers for itself")
        .filteredOn(Answer.class::isInstance)
        .hasSizeGreaterThanOrEqualTo(members.size() - 1);
    assertThat(relay.count(Counter.FRAMES_REJECTED)).isPositive();
  }

  @Test
  void aFrameOverTheLimitIsNeverQueued() {
    Entry largest = new Entry(0, 1, new byte[Link.MAX_FRAME_BYTES]);

    inRelay.say(root, new Submit(0, List.of(largest)));

    assertThat(relay.count(Counter.FRAMES_REJECTED)).isOne();
  }

  @Test
  void aFloodOfAlarmsIsNotPassedOn() {
    Alarm alarm = new Alarm(GROUP, inRelay.view(GROUP).id(), scattered(Roster.MAX_MEMBERS / 2));

    flood(relay, members.get(1), _ -> alarm);
  }

  @Test
  void aFloodOfClaimsIsNotPassedOn() {
    Claim claim = new Claim(GROUP, mallory.host.contact(), true);

    members.forEach(member -> flood(member, mallory.host, _ -> claim));
  }

  /** Each names a better root than the last, which a node would tell all its children at once. */
  @Test
  void aFloodOfBeaconsIsNotPassedOn() {
    for (Host member : members) {
      long best = Long.MIN_VALUE + (members.size() - members.indexOf(member)) * 1_000_000L;
      flood(member, mallory.host, 20_000, i -> new Beacon(best - i, 1, false));
    }
  }

  @Test
  void aFloodOfCallsIsNotPassedOn() {
    mallory.hand.say(relay, new Hello(GROUP, new Place(List.of(0L), true), true));
    mesh.runFor(100 * MS);

    flood(relay, mallory.host, i -> new Call(GROUP, i, Cause.RETRY, 1, List.of()));
  }

  private void flood(Host victim, Host from, IntFunction<Frame> frames) {
    flood(victim, from, 3000, frames);
  }

  /** Most of the flood is left out, and the queues are filled as it would have filled them. */
  private void flood(Host victim, Host from, int count, IntFunction<Frame> frames) {
    Implant inVictim = new Implant(victim);
    byte[] filler = Codec.encode(new Submit(0, List.of(new Entry(0, 1, new byte[16 << 10]))));
    for (Host member : members) {
      for (int i = 0; member != victim && i < QUEUE_BYTES / filler.length; i++) {
        inVictim.say(member, filler);
      }
    }
    for (int i = 0; i < count; i++) {
      inVictim.hear(from, frames.apply(i));
    }
    mesh.runFor(2 * SECOND);
  }

  private Answer paddedAnswer(long attempt, boolean withMembers) {
    byte[] key = Secret.random(mesh.entropy).blind();
    List<Party> parties = new ArrayList<>();
    parties.add(party(0, 0, List.of(Usurper.entryOf(mallory.host))));
    int left = Link.MAX_FRAME_BYTES - 2 - lengthOf(parties, key);
    for (int view = 1; left > 60; view++) {
      Contact invented = new Contact("x" + view, "", mallory.host.address());
      List<Member> listed =
          withMembers
              ? List.of(new Member(GROUP, invented, new Incarnation(view, 0), 0, 0, false))
              : List.of();
      Party padding = party(view, Math.min(Roster.MAX_MEMBERS / 2, (left - 58) / 2), listed);
      left -= lengthOf(List.of(padding), key) - lengthOf(List.of(), key);
      parties.add(padding);
    }
    return new Answer(GROUP, attempt, key, parties, List.of());
  }

  private static int lengthOf(List<Party> parties, byte[] key) {
    return Codec.encode(new Answer(GROUP, 0, key, parties, List.of())).length;
  }

  private static Party party(long view, int leavers, List<Member> listed) {
    return new Party(new Holding(view, 0, 0, scattered(leavers)), new Delta(0, none(), listed));
  }

  /** No two are neighbours, so each takes two bytes on the wire. */
  private static BitSet scattered(int count) {
    BitSet set = new BitSet();
    for (int i = 0; i < count; i++) {
      set.set(2 * i);
    }
    return set;
  }

  private static BitSet none() {
    return new BitSet();
  }
}

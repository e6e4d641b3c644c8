package harrow.protocol.membership;

import harrow.crypto.Credential;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.frame.StopSums;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Links;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A member that has left, gathering proof that the others have stopped sending to it (V11). Nobody
 * speaks for another: each says so by its tag in the echo's total, by its signed leave, or over its
 * own link.
 */
final class Departure {
  private static final long ASK_AGAIN_US = Promised.FADE_US / 2;

  /** An echo takes about as long as a roll call. One that is this far behind may be stuck. */
  private static final long ECHO_LAG_US = 2 * Promised.LONGEST_RTT_US;

  private final Station station;
  private final Agenda agenda;
  private final Links links;
  private final View last;
  private final Roster roster;
  private final Gone gone;
  private final SignedLeave signed;
  private final StopEcho echo;
  private final BitSet unproved;
  private final BitSet answered = new BitSet();
  private final BitSet unasked;

  /** Those who have left on anybody's word. It proves nothing, and only saves questions. */
  private final BitSet departed;

  /**
   * The signers of the total with whom this member has no key. Asking one brings its credential.
   */
  private BitSet keyless = new BitSet();

  /** Signed leaves by their incarnations. Each is checked only if the echo does not do instead. */
  private final Map<Long, SignedLeave> offered = new HashMap<>();

  /** Those who have been told, and are expected to answer once they have a view without us. */
  private final Set<Channel> carriers = new LinkedHashSet<>();

  private long askUs;
  private int asking = 2;
  private int askingFar = 2;
  private boolean hasTotal;

  /**
   * When a member that stays had the leave, and so will not take it for a loss, or none was left to
   * ask.
   */
  private long seenOffUs = Agenda.NEVER;

  /**
   * If a later view may list this member, everybody is asked: a tag says nothing of that view, and
   * only a member that has been told itself is sure to end it (V14).
   */
  Departure(
      Links links,
      String group,
      View last,
      StopEcho echo,
      BitSet departed,
      boolean mayBeListedLater) {
    station = echo.tags().station();
    agenda = station.agenda;
    this.links = links;
    this.last = last;
    this.echo = echo;
    roster = last.roster();
    long incarnation = roster.get(last.me()).incarnation();
    gone = new Gone(group, incarnation, last.id(), new BitSet(), mayBeListedLater, List.of());
    signed = SignedLeave.sign(station.identity, group, incarnation, SignedLeaves.endOf(last));
    unproved = roster.everyone();
    unproved.clear(last.me());
    unasked = (BitSet) unproved.clone();
    this.departed = (BitSet) departed.clone();
    asking = mayBeListedLater ? roster.size() : asking;
    askUs = agenda.nowUs();
  }

  /** Others' signatures go only along the tree, or a site that leaves would flood its uplink. */
  void tell(List<? extends Channel> neighbours, List<SignedLeave> heard) {
    List<SignedLeave> all =
        Stream.concat(Stream.of(signed), heard.stream()).limit(SignedLeave.MOST).toList();
    neighbours.forEach(link -> ask(link, all));
  }

  /** Each member's are taken once, which bounds what forgeries can cost. */
  void offer(List<SignedLeave> leaves) {
    for (SignedLeave leave : leaves) {
      if (offered.size() < Roster.MAX_MEMBERS) {
        offered.putIfAbsent(leave.incarnation(), leave);
      }
    }
  }

  void receive(Channel from, Frame.ForGroup frame) {
    int index = last.placeOf(from);
    if (index >= 0 && frame instanceof Released released) {
      if (released.view() == gone.view()) {
        onStopped(from, index, released.leaves());
        seenOffUs = released.isWitness() ? Math.min(seenOffUs, agenda.nowUs()) : seenOffUs;
      }
    } else if (index >= 0
        && frame instanceof Gone other
        && other.incarnation() == roster.get(index).incarnation()) {
      onStopped(from, index, other.leaves());
      departed.set(index);
      if (other.view() == gone.view()) {
        departed.or(other.others().get(0, roster.size()));
      }
      if (unasked.get(index)) {
        ask(from);
      }
    } else if (frame instanceof Released) {
      // Its node may have restarted. But it may as well be a copy, beside one that still sends.
      carriers.remove(from);
    } else if (frame instanceof Gone || !(frame instanceof LeaveFrame)) {
      Group.turnAway(from, frame);
    }
  }

  private void onStopped(Channel member, int index, List<SignedLeave> leaves) {
    if (!answered.get(index)) {
      answered.set(index);
      unproved.clear(index);
      offer(leaves);
      askUs = agenda.nowUs();
    }
    carriers.remove(member);
  }

  /** Our word may have been lost with it, and a peer that was given up may be back in time. */
  void onReset(Channel link) {
    int index = roster.indexOf(link.name());
    if (index >= 0) {
      unasked.set(index);
      carriers.remove(link);
    }
  }

  /** Returns whether the leave is confirmed. */
  boolean poll() {
    if (!hasTotal && echo.total() instanceof StopSums total) {
      check(total);
    }
    carriers.removeIf(link -> link.isSuspect() || link.isDown() || !isAwaited(link));
    if (carriers.isEmpty() && !mayStay().intersects(unasked)) {
      seenOffUs = Math.min(seenOffUs, agenda.nowUs());
    }
    boolean mustAsk = hasTotal || gone.toEveryone() || isEchoOverdue();
    if (mustAsk) {
      checkOffered();
    }
    BitSet wanted = seenOffUs == Agenda.NEVER ? mayStay() : new BitSet();
    wanted.or(mustAsk ? unproved : keyless);
    // A late answer is no reason to ask others: they would only wait for the same view.
    if (!wanted.isEmpty() && carriers.isEmpty() && agenda.due(askUs)) {
      askUs = agenda.nowUs() + ASK_AGAIN_US;
      wanted.and(unasked);
      askWaveOf(new Shape(roster, last.me()).inTurn(roster.select(wanted), asking, 2 * asking));
    }
    carriers.forEach(link -> link.watch(Promised.LONGEST_RTT_US));
    return unproved.isEmpty();
  }

  /**
   * Whether a member that stays has the leave, and other leavers' echoes can do without this one.
   */
  boolean mayGo(boolean echoesAreIdle) {
    return seenOffUs != Agenda.NEVER && (echoesAreIdle || isEchoOverdue());
  }

  private boolean isEchoOverdue() {
    return seenOffUs != Agenda.NEVER && agenda.due(seenOffUs + ECHO_LAG_US);
  }

  private BitSet mayStay() {
    BitSet rest = roster.everyone();
    rest.andNot(departed);
    rest.andNot(answered);
    rest.clear(last.me());
    return rest;
  }

  /** One that is said to have left may never answer, and must not hold up the next wave. */
  private boolean isAwaited(Channel link) {
    int index = roster.indexOf(link.name());
    return index >= 0 && !departed.get(index) && !answered.get(index);
  }

  /** It is checked once, when the keys are there. A false one proves nobody, so all are asked. */
  private void check(StopSums total) {
    offer(echo.leaves());
    if (!gone.toEveryone()) {
      BitSet lacking = echo.tags().keyless(total.signers());
      if (!lacking.isEmpty()) {
        keyless = station.exchanges.isSpent() ? keyless : lacking;
        return;
      }
      if (echo.tags().isTrue(total)) {
        unproved.andNot(total.signers());
      }
    }
    hasTotal = true;
  }

  private void checkOffered() {
    for (int place : offered.isEmpty() ? new int[0] : unproved.stream().toArray()) {
      Member member = roster.get(place);
      if (offered.get(member.incarnation()) instanceof SignedLeave leave
          && station.credentials.find(member.credential()) instanceof Credential leaver) {
        if (station.checks.isSpent()) {
          agenda.soon();
          return;
        }
        station.checks.spend();
        offered.remove(member.incarnation());
        if (leave.isSignedBy(leaver, gone.group())) {
          unproved.clear(place);
          departed.set(place);
        }
      }
    }
  }

  /**
   * A site that leaves together gets through its waves in a moment. So the uplink is crossed only
   * once nobody is left here, and by waves of its own.
   */
  private void askWaveOf(List<Member> nearestFirst) {
    long rank = roster.get(last.me()).rank();
    long near = nearestFirst.stream().filter(each -> Rank.sameSite(each.rank(), rank)).count();
    long wave = gone.toEveryone() ? asking : Math.min(asking, near > 0 ? near : askingFar);
    nearestFirst.stream().limit(wave).forEach(member -> ask(links.to(member.contact())));
    asking = Math.min(2 * asking, roster.size());
    askingFar = near > 0 ? askingFar : Math.min(2 * askingFar, roster.size());
  }

  private void ask(Channel link) {
    ask(link, List.of(signed));
  }

  private void ask(Channel link, List<SignedLeave> leaves) {
    int index = roster.indexOf(link.name());
    if (index >= 0) {
      unasked.clear(index);
    }
    new Gone(gone.group(), gone.incarnation(), gone.view(), departed, gone.toEveryone(), leaves)
        .sendTo(link);
    if (isAwaited(link)) {
      carriers.add(link);
    }
  }
}

package harrow.lab.check;

import harrow.lab.record.Outcome;
import harrow.lab.record.Promise;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Ending;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.record.SeatRecord.Run;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Promises 3 and 5: what was delivered had been sent, not refused, and went out in one view only,
 * which had neither ended for its sender nor lost a member to a confirmed leave.
 */
final class Provenance {
  private final Evidence evidence;
  private final IntToLongFunction clockAheadUs;
  private final Map<Integer, String[]> deliveredIn = new HashMap<>();
  private final Map<String, Membership> firstLeaver = new HashMap<>();

  private Provenance(Evidence evidence, IntToLongFunction clockAheadUs) {
    this.clockAheadUs = clockAheadUs;
    this.evidence = evidence;
  }

  static void check(Evidence evidence, IntToLongFunction clockAheadUs) {
    Provenance provenance = new Provenance(evidence, clockAheadUs);
    evidence.incarnations.values().stream()
        .filter(each -> each.ending() == Ending.LEFT_CONFIRMED)
        .forEach(provenance::noteLeaver);
    for (View view : evidence.views.values()) {
      Holding witness = view.distinctDeliveries().getFirst();
      witness.tenure().delivered().runs().forEach(run -> provenance.checkRun(view, witness, run));
    }
  }

  /** A leaver can compute the key of its last view, and of any later one that still lists it. */
  private void noteLeaver(Membership leaver) {
    if (leaver.tenures().isEmpty()) {
      return;
    }
    for (Holding holder : evidence.view(leaver.tenures().getLast().view()).holders()) {
      List<SeatRecord.Tenure> tenures = holder.membership().tenures();
      for (SeatRecord.Tenure later : tenures.subList(holder.index(), tenures.size())) {
        if (!evidence.view(later.view()).roster().lists(leaver.me())) {
          break;
        }
        firstLeaver.merge(
            later.view() + " " + holder.me(), leaver, (a, b) -> leftUs(a) <= leftUs(b) ? a : b);
      }
    }
  }

  private void checkRun(View view, Holding witness, Run run) {
    if (run.node() >= 0 && evidence.unrecorded.get(run.node())) {
      return;
    }
    SeatRecord seat = evidence.seats.get(run.node());
    if (seat == null
        || run.first() < 0
        || Math.max(run.first(), run.last()) >= seat.sends().size()) {
      evidence.breach(
          Promise.ONE_ORDER,
          view.firstUs(),
          "%s delivered message %d of %s in view %s, which was never sent"
              .formatted(witness.me(), run.last(), evidence.name(run.node()), view.id()));
      return;
    }
    List<Send> span =
        IntStream.rangeClosed(run.first(), run.last())
            .mapToObj(serial -> new Send(seat, serial))
            .filter(send -> send.sent().priority() == run.priority())
            .toList();
    List<Send> unrefused = span.stream().filter(send -> !send.ended(Outcome.Kind.REFUSED)).toList();
    // The ends of a run were certainly delivered, and so was all between if the count says so.
    List<Send> delivered =
        run.count() == span.size() ? span : run.count() == unrefused.size() ? unrefused : List.of();
    Set<Integer> certain = new TreeSet<>(List.of(run.first(), run.last()));
    delivered.forEach(send -> certain.add(send.serial()));
    certain.forEach(serial -> checkDelivered(view, witness, new Send(seat, serial)));
    if (run.count() > unrefused.size() && run.count() < span.size()) {
      evidence.breach(
          Promise.HELD_OR_REFUSED,
          view.firstUs(),
          "%s delivered a refused message between %d and %d of %s in view %s"
              .formatted(
                  witness.me(), run.first(), run.last(), evidence.name(run.node()), view.id()));
    }
  }

  private void checkDelivered(View view, Holding witness, Send send) {
    SeatRecord.Sent sent = send.sent();
    Outcome outcome = sent.outcome();
    String[] views =
        deliveredIn.computeIfAbsent(
            send.seat().node(), _ -> new String[send.seat().sends().size()]);
    String other = views[send.serial()];
    views[send.serial()] = view.id();
    Holding sender = view.byMember().get(send.membership().me());
    Membership leaver = firstLeaver.get(view.id() + " " + send.membership().me());
    if (other != null) {
      breach(Promise.ONE_ORDER, view, witness, send, "it was also delivered in view " + other);
    } else if (outcome != null && outcome.kind() == Outcome.Kind.REFUSED) {
      breach(Promise.HELD_OR_REFUSED, view, witness, send, "it was refused: " + outcome.reason());
    } else if (outcome != null && !outcome.view().isEmpty() && !outcome.view().equals(view.id())) {
      breach(Promise.ONE_ORDER, view, witness, send, "it was sent in view " + outcome.view());
    } else if (sender == null && !Outcomes.stoppedReading(send.membership())) {
      breach(Promise.ONE_ORDER, view, witness, send, "its sender never installed that view");
    } else if (sender != null && sender.index() < sent.firstTenure()) {
      breach(
          Promise.HELD_OR_REFUSED,
          view,
          witness,
          send,
          "its sender had been told that the view was over");
    } else if (leaver != null && leftUs(leaver) < submittedUs(send)) {
      breach(
          Promise.HELD_OR_REFUSED,
          view,
          witness,
          send,
          "the leave of %s was confirmed before, at %s"
              .formatted(leaver.me(), evidence.time(leftUs(leaver))));
    }
  }

  /** This and {@link #submittedUs} are on one clock, though two machines may have taken them. */
  private long leftUs(Membership leaver) {
    return leaver.endedUs() - clockAheadUs.applyAsLong(evidence.rosters.nodeOf(leaver.me()));
  }

  private long submittedUs(Send send) {
    return send.sent().submittedUs() - clockAheadUs.applyAsLong(send.seat().node());
  }

  private void breach(Promise promise, View view, Holding witness, Send send, String but) {
    evidence.breach(
        promise,
        send.sent().submittedUs(),
        "%s delivered %s in view %s, but %s"
            .formatted(witness.me(), send.describe(), view.id(), but));
  }
}

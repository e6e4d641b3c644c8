package harrow.lab.check;

import harrow.lab.plan.Plan;
import harrow.lab.record.KeptRecord;
import harrow.lab.record.Outcome;
import harrow.lab.record.Promise;
import harrow.lab.record.SeatRecord;
import harrow.lab.scenario.Disk;
import harrow.lab.schedule.Epoch;
import harrow.lab.schedule.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Promise 9: a kept message reaches, once, every device that its sender knew to belong and that met
 * a holder, and nobody else.
 */
final class Keeping {
  /**
   * A device that is with a holder for this long has met it. Less may be too little on a thin link.
   */
  private static final long MEETING_US = 60_000_000;

  /**
   * So has one that is with a holder for this long up to the end, which is nearly all the time
   * after the traffic.
   */
  private static final long LAST_MEETING_US = 14_000_000;

  /** What a node has learned is on its disk within this time. */
  private static final long WRITING_US = 1_000_000;

  private static final long NEVER = SeatRecord.NEVER;

  private record Id(int node, int serial) {}

  private record Span(long fromUs, long untilUs) {}

  private record Holder(int node, Span span) {}

  private final Evidence evidence;
  private final KeptTally tally;
  private final Map<Id, Map<Integer, List<KeptRecord.Got>>> deliveries = new HashMap<>();

  /** For each node, when it crashed or restarted, and whether it then lost its disk. */
  private final Map<Integer, NavigableMap<Long, Boolean>> crashes = new HashMap<>();

  private Keeping(Evidence evidence, KeptTally tally) {
    this.evidence = evidence;
    this.tally = tally;
    for (SeatRecord seat : evidence.seats.values()) {
      for (KeptRecord.Got got : seat.kept().got()) {
        deliveries
            .computeIfAbsent(new Id(got.node(), got.serial()), _ -> new HashMap<>())
            .computeIfAbsent(seat.node(), _ -> new ArrayList<>())
            .add(got);
      }
    }
  }

  static void check(Evidence evidence, KeptTally tally) {
    Keeping keeping = new Keeping(evidence, tally);
    for (SeatRecord seat : evidence.seats.values()) {
      seat.kept()
          .sent()
          .forEach(sent -> keeping.judge(new Send(seat, sent.serial()), sent.keepS()));
    }
    keeping.deliveries.forEach((id, byNode) -> {
      if (!evidence.unrecorded.get(id.node)) {
        byNode.forEach((node, copies) ->
            evidence.breach(
                Promise.ONLY_MEMBERS,
                copies.getFirst().atUs(),
                "%s got message %d of %s as kept, which its sender had not asked for"
                    .formatted(evidence.name(node), id.serial, evidence.name(id.node))));
      }
    });
  }

  private void judge(Send send, int keepS) {
    int sender = send.seat().node();
    Map<Integer, List<KeptRecord.Got>> got =
        Objects.requireNonNullElse(deliveries.remove(new Id(sender, send.serial())), Map.of());
    if (send.ended(Outcome.Kind.REFUSED)) {
      got.keySet()
          .forEach(node ->
              breach(Promise.HELD_OR_REFUSED, send, node, "got it, although it was refused"));
      return;
    }
    List<Holder> holders = holdersOf(send, got);
    BitSet known = knownTo(send);
    long expiresUs = Math.min(evidence.endUs, send.sent().submittedUs() + keepS * 1_000_000L);
    for (int node : evidence.seats.keySet()) {
      List<KeptRecord.Got> copies = got.getOrDefault(node, List.of());
      if (!copies.isEmpty()) {
        judgeCopies(send, node, copies, holders);
      } else if (node != sender
          && known.get(node)
          && !evidence.unrecorded.get(node)
          && hasMet(node, holders, expiresUs)) {
        tally.owed++;
        tally.lost++;
        breach(Promise.KEPT_IS_NOT_LOST, send, node, "never got it, although it met a holder");
      }
    }
  }

  private void judgeCopies(Send send, int node, List<KeptRecord.Got> copies, List<Holder> holders) {
    KeptRecord.Got first = copies.getFirst();
    if (node != send.seat().node()) {
      tally.owed++;
    }
    if (first.late() && node != send.seat().node()) {
      List<Span> meetings = meetings(node, holders, first.atUs());
      tally
          .catchUpsOf(whoWasAway(send, node))
          .add(meetings.isEmpty() ? 0 : first.atUs() - meetings.getLast().fromUs);
      if (evidence.memberships(node).getFirst().joinedUs() - WRITING_US > send.sent().endedUs()) {
        breach(Promise.KEPT_IS_NOT_LOST, send, node, "got it, although it first joined afterwards");
      }
    }
    for (int i = 1; i < copies.size(); i++) {
      if (diskLostUs(node, copies.get(i - 1).atUs()) > copies.get(i).atUs()) {
        tally.repeated++;
        breach(
            Promise.KEPT_IS_NOT_LOST,
            send,
            node,
            "got it again at " + evidence.time(copies.get(i).atUs()));
      }
    }
  }

  /**
   * The site of whichever of the two was on the smaller side, and whether that device was down. The
   * other's site is named too if its uplink is the thinner, since that then sets the pace.
   */
  private String whoWasAway(Send send, int node) {
    int sender = send.seat().node();
    Epoch epoch = evidence.history.at(send.sent().submittedUs());
    if (epoch.together(node, sender)) {
      epoch = evidence.history.at(send.sent().submittedUs() + WRITING_US);
    }
    int away = sideSize(epoch, sender) < sideSize(epoch, node) ? sender : node;
    Plan.Site own = siteOf(away);
    Plan.Site other = siteOf(away == node ? sender : node);
    return own.name()
        + (epoch.isDown(away) ? ", restarted" : "")
        + (kbitS(other) < kbitS(own) ? ", with " + other.name() : "");
  }

  private Plan.Site siteOf(int node) {
    return evidence.plan.sites().get(evidence.plan.nodes().get(node).site());
  }

  private double kbitS(Plan.Site site) {
    return evidence.steps.isEmpty()
        ? Double.MAX_VALUE
        : evidence
            .steps
            .getFirst()
            .after()
            .network()
            .links()
            .uplink(site.index())
            .kbitS()
            .orElse(Double.MAX_VALUE);
  }

  private static int sideSize(Epoch epoch, int node) {
    return epoch.sideOf(node) == Epoch.NO_SIDE ? 0 : epoch.sides().get(epoch.sideOf(node)).length;
  }

  private List<Holder> holdersOf(Send send, Map<Integer, List<KeptRecord.Got>> got) {
    List<Holder> holders = new ArrayList<>();
    int sender = send.seat().node();
    if (send.sent().outcome() != null) {
      holders.add(
          new Holder(
              sender, new Span(send.sent().endedUs(), diskLostUs(sender, send.sent().endedUs()))));
    }
    got.forEach((node, copies) -> {
      for (KeptRecord.Got copy : copies) {
        if (copy.late()
            || node == sender
            || crashesOf(node).subMap(copy.atUs(), copy.atUs() + WRITING_US).isEmpty()) {
          holders.add(new Holder(node, new Span(copy.atUs(), diskLostUs(node, copy.atUs()))));
        }
      }
    });
    return holders;
  }

  /**
   * Those that the sender had seen in a view, on the disk that it then had. The lab's devices never
   * resign.
   */
  private BitSet knownTo(Send send) {
    BitSet known = new BitSet();
    long sentUs = send.sent().submittedUs();
    send.seat().memberships().stream()
        .flatMap(membership -> membership.tenures().stream())
        .filter(tenure ->
            tenure.installedUs() <= sentUs
                && diskLostUs(send.seat().node(), tenure.installedUs()) > sentUs)
        .flatMap(tenure -> tenure.members().stream())
        .mapToInt(evidence.rosters::nodeOf)
        .filter(node -> node >= 0)
        .forEach(known::set);
    return known;
  }

  private boolean hasMet(int node, List<Holder> holders, long expiresUs) {
    return meetings(node, holders, expiresUs).stream()
        .anyMatch(span ->
            span.untilUs - span.fromUs
                >= (span.untilUs == evidence.endUs ? LAST_MEETING_US : MEETING_US));
  }

  /** The unbroken times for which the node was on one side with some holder. */
  private List<Span> meetings(int node, List<Holder> holders, long untilUs) {
    List<Epoch> epochs = evidence.history.epochs();
    List<Span> parts = new ArrayList<>();
    for (Holder holder : holders) {
      for (int i = evidence.history.indexAt(holder.span.fromUs);
          i < epochs.size() && epochs.get(i).startUs() < untilUs;
          i++) {
        long endUs =
            i + 1 < epochs.size() ? Math.min(untilUs, epochs.get(i + 1).startUs()) : untilUs;
        Span part =
            new Span(
                Math.max(holder.span.fromUs, epochs.get(i).startUs()),
                Math.min(holder.span.untilUs, endUs));
        if (part.fromUs < part.untilUs
            && holder.node != node
            && epochs.get(i).together(node, holder.node)) {
          parts.add(part);
        }
      }
    }
    parts.sort(Comparator.comparingLong(Span::fromUs));
    List<Span> joined = new ArrayList<>();
    for (Span part : parts) {
      Span last =
          joined.isEmpty() || joined.getLast().untilUs < part.fromUs ? part : joined.removeLast();
      joined.add(new Span(last.fromUs, Math.max(last.untilUs, part.untilUs)));
    }
    return joined;
  }

  /** The first restart from that time on with an old or empty disk. */
  private long diskLostUs(int node, long fromUs) {
    return crashesOf(node).tailMap(fromUs).entrySet().stream()
        .filter(Map.Entry::getValue)
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(NEVER);
  }

  private NavigableMap<Long, Boolean> crashesOf(int node) {
    return crashes.computeIfAbsent(
        node,
        _ -> {
          NavigableMap<Long, Boolean> found = new TreeMap<>();
          boolean wasDown = false;
          for (Step step : evidence.steps) {
            boolean down = step.after().down().get(node);
            if (down != wasDown) {
              found.put(step.atUs(), !down && step.disk() != Disk.KEPT);
            }
            wasDown = down;
          }
          return found;
        });
  }

  private void breach(Promise promise, Send send, int node, String what) {
    evidence.breach(
        promise,
        send.sent().submittedUs(),
        send.describe() + " was kept, and " + evidence.name(node) + " " + what);
  }
}

package harrow.lab.record;

import harrow.lab.plan.Plan;
import harrow.lab.record.SeatRecord.Ending;
import harrow.lab.record.SeatRecord.Sent;
import harrow.lab.scenario.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes one {@link SeatRecord} as things happen, and checks at once whatever a single client can
 * tell is wrong. One thread at a time.
 */
public final class Recorder {
  /** The view that a member is in. */
  public record Current(String view, Roster roster, long installedUs, boolean rekeying) {}

  private final Plan plan;
  private final Rosters rosters;
  private final int node;
  private final int group;
  private final List<SeatRecord.Membership> memberships = new ArrayList<>();
  private final List<SeatRecord.Tenure> tenures = new ArrayList<>();
  private final List<Sent> sends = new ArrayList<>();
  private final KeptRecord kept = KeptRecord.empty();
  private final Violations violations = Violations.none();
  private @Nullable Folding folding;
  private String me = "";
  private long joinedUs = SeatRecord.NEVER;
  private long leaveAskedUs = SeatRecord.NEVER;
  private int openSends;

  public Recorder(Plan plan, Rosters rosters, int node, int group) {
    this.plan = plan;
    this.rosters = rosters;
    this.node = node;
    this.group = group;
  }

  public boolean joined() {
    return joinedUs != SeatRecord.NEVER;
  }

  public boolean leaving() {
    return leaveAskedUs != SeatRecord.NEVER;
  }

  /** How many sends the node's present life owes an outcome for. */
  public int openSends() {
    return openSends;
  }

  /** Whether a send of the present membership has been without an outcome since that time. */
  public boolean hasSendOpenSince(long timeUs) {
    return openSends > 0
        && sends.stream()
            .anyMatch(sent ->
                sent.outcome() == null
                    && sent.membership() == memberships.size()
                    && sent.submittedUs() <= timeUs);
  }

  public Optional<Current> current() {
    return Optional.ofNullable(folding)
        .map(f -> new Current(f.view, f.roster, f.installedUs, f.rekeyingUs != SeatRecord.NEVER));
  }

  /** When this member installed a view, or joined if it never did. */
  public long installedUs(String view) {
    if (folding != null && folding.view.equals(view)) {
      return folding.installedUs;
    }
    return tenures.reversed().stream()
        .filter(t -> t.view().equals(view))
        .mapToLong(SeatRecord.Tenure::installedUs)
        .findFirst()
        .orElse(joinedUs);
  }

  public void join(long nowUs) {
    joinedUs = nowUs;
  }

  public void leave(long nowUs) {
    leaveAskedUs = nowUs;
  }

  /** Notes a send, and returns the stamp that its payload must carry. */
  public Stamp send(long nowUs, long dueUs, Priority priority) {
    boolean held = folding != null && folding.rekeyingUs != SeatRecord.NEVER;
    sends.add(
        new Sent(
            memberships.size(),
            tenures.size() + (held ? 1 : 0),
            priority,
            nowUs,
            null,
            null,
            SeatRecord.NEVER));
    openSends++;
    return new Stamp(group, node, sends.size() - 1, dueUs, priority);
  }

  public void view(long nowUs, ViewNotice notice) {
    if (!joined()) {
      breach(Promise.ONLY_MEMBERS, nowUs, "got view " + notice.view() + " without being a member");
      return;
    }
    if (!me.isEmpty() && !me.equals(notice.me())) {
      breach(
          Promise.CLIENT_API,
          nowUs,
          "became " + notice.me() + " in view " + notice.view() + " without joining again");
    }
    me = notice.me();
    closeTenure();
    folding = new Folding(nowUs, notice, rosters);
    if (rosters.nodeOf(me) != node || !folding.roster.lists(me)) {
      breach(
          Promise.ONLY_MEMBERS,
          nowUs,
          "installed view " + notice.view() + ", which does not list it");
    }
    if (notice.nextSeq() != 1) {
      breach(
          Promise.ONE_ORDER, nowUs, "began view " + notice.view() + " at seq " + notice.nextSeq());
    }
  }

  public void rekeying(long nowUs) {
    if (folding != null) {
      folding.rekeyingUs = Math.min(folding.rekeyingUs, nowUs);
    }
  }

  /** Checks and folds a delivery. Empty if it is not a message of this group at all. */
  public Optional<Stamp> message(long nowUs, String view, long seq, String from, byte[] payload) {
    if (folding == null || !folding.view.equals(view)) {
      String in = folding == null ? "no view" : "view " + folding.view;
      breach(Promise.ONE_ORDER, nowUs, delivery(view, seq, from) + " while in " + in);
      return Optional.empty();
    }
    int sender = folding.roster.positionOf(from);
    if (sender == Roster.STRANGER) {
      breach(Promise.ONLY_MEMBERS, nowUs, delivery(view, seq, from) + ", who is not in that view");
      return Optional.empty();
    }
    Optional<Stamp> read = Stamp.read(payload);
    if (read.isEmpty()
        || read.get().group() != group
        || read.get().node() != folding.roster.nodeAt(sender)) {
      breach(
          Promise.ONE_ORDER,
          nowUs,
          delivery(view, seq, from) + ", which it never sent to this group");
      return Optional.empty();
    }
    Stamp stamp = read.get();
    if (seq != folding.nextSeq()) {
      breach(
          Promise.ONE_ORDER,
          nowUs,
          delivery(view, seq, from) + " when seq " + folding.nextSeq() + " was next");
    }
    if (!folding.add(sender, stamp)) {
      breach(
          Promise.ONE_ORDER,
          nowUs,
          delivery(view, seq, from)
              + ": its message "
              + stamp.serial()
              + " again, or after a later one of its priority");
    }
    if (stamp.node() == node && stamp.serial() < sends.size()) {
      Sent sent = sends.get(stamp.serial());
      SeatRecord.Echo echo = new SeatRecord.Echo(folding.view, seq);
      sends.set(
          stamp.serial(),
          new Sent(
              sent.membership(),
              sent.firstTenure(),
              sent.priority(),
              sent.submittedUs(),
              echo,
              sent.outcome(),
              sent.endedUs()));
    }
    return read;
  }

  /** The send with that serial is to be kept. */
  public void keep(int serial, int keepS) {
    kept.sent().add(new KeptRecord.Sent(serial, keepS));
  }

  /** Notes a kept message from that device. One that is not late is also a {@link #message}. */
  public void kept(long nowUs, String device, boolean proved, boolean late, byte[] payload) {
    Stamp.read(payload)
        .filter(stamp ->
            stamp.group() == group
                && plan.nodes().get(stamp.node()).name().equals(device)
                && (proved || !late))
        .ifPresentOrElse(
            stamp -> kept.got().add(new KeptRecord.Got(stamp.node(), stamp.serial(), nowUs, late)),
            () ->
                breach(
                    Promise.KEPT_IS_NOT_LOST,
                    nowUs,
                    "got a kept message that is unproved, or that "
                        + device
                        + " never sent to this group"));
  }

  /** Returns whether this is the first outcome of a send that was made. */
  public boolean outcome(long nowUs, long serial, Outcome outcome) {
    Sent sent = serial >= 0 && serial < sends.size() ? sends.get((int) serial) : null;
    if (sent == null || sent.outcome() != null) {
      breach(
          Promise.CLIENT_API,
          nowUs,
          "got " + outcome + " for its message " + serial + ", which was not open");
      return false;
    }
    sends.set(
        (int) serial,
        new Sent(
            sent.membership(),
            sent.firstTenure(),
            sent.priority(),
            sent.submittedUs(),
            sent.echo(),
            outcome,
            nowUs));
    openSends--;
    return true;
  }

  /** Ends the membership, if there is one. */
  public void end(long nowUs, Ending ending) {
    openSends = ending == Ending.CRASHED ? 0 : openSends;
    if (joined()) {
      closeTenure();
      memberships.add(
          new SeatRecord.Membership(
              me, joinedUs, leaveAskedUs, nowUs, ending, List.copyOf(tenures)));
      tenures.clear();
      me = "";
      joinedUs = SeatRecord.NEVER;
      leaveAskedUs = SeatRecord.NEVER;
    }
  }

  public void breach(Promise promise, long nowUs, String what) {
    String who = me.isEmpty() ? plan.nodes().get(node).name() : me;
    violations.add(promise, nowUs, plan.groups().get(group).name() + ": " + who + " " + what);
  }

  public SeatRecord finish(boolean reading, List<SeatRecord.Offered> offered) {
    end(SeatRecord.NEVER, reading ? Ending.OPEN : Ending.UNREAD);
    return new SeatRecord(
        node, group, List.copyOf(memberships), List.copyOf(sends), offered, kept, violations);
  }

  private void closeTenure() {
    if (folding != null) {
      tenures.add(folding.close());
      folding = null;
    }
  }

  private static String delivery(String view, long seq, String from) {
    return "delivered seq " + seq + " of view " + view + " from " + from;
  }
}

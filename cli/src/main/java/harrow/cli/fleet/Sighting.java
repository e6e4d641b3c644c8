package harrow.cli.fleet;

import harrow.node.fleet.Board;
import harrow.node.fleet.FleetList;
import harrow.node.fleet.Report;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * What one look has shown of one device. Times are on the command's {@link Stopwatch}.
 *
 * @param heardMs when it was last in a view with this node, or else last reported
 */
record Sighting(
    FleetList.Device device,
    State state,
    Optional<Long> heardMs,
    Optional<Dated> last,
    List<Errand> errands) {
  enum State {
    /** It is in this node's view, and its running node has lately reported. */
    CURRENT,
    /** It is in this node's view, but its last report is of an earlier run, or overdue. */
    STALE,
    SILENT,
    /** It once reported, and this node's list no longer has it, so nothing is expected of it. */
    UNLISTED,
    REVOKED;

    String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  record Dated(Report report, long madeMs) {}

  static Sighting of(long nowMs, FleetList.Device device, Outpost at, boolean revoked) {
    Optional<Board.Post> post = at.board.reportOf(device.name());
    Optional<Dated> last =
        post.flatMap(it -> Report.parse(it.text()).map(report -> new Dated(report, it.madeMs())));
    Optional<String> running = at.incarnationOf(device.name());
    boolean isCurrent =
        last.isPresent()
            && running.equals(Optional.of(last.get().report.incarnation()))
            && nowMs - last.get().madeMs <= Report.overdueAt(post.orElseThrow().text()).toMillis();
    State state =
        revoked
            ? State.REVOKED
            : isCurrent ? State.CURRENT : running.isPresent() ? State.STALE : State.SILENT;
    return new Sighting(
            device, state, last.map(Dated::madeMs), last, Errand.standing(at.board, device.name()))
        .heardAt(running.isPresent() ? Optional.of(nowMs) : at.lastSeenMs(device.name()));
  }

  /** The same, but heard at that time if that is later. */
  Sighting heardAt(Optional<Long> timeMs) {
    return timeMs.isPresent() && timeMs.get() > heardMs.orElse(Long.MIN_VALUE)
        ? new Sighting(device, state, timeMs, last, errands)
        : this;
  }

  /** The same, with what lies at the sites that it has left. */
  Sighting withFormer(List<Errand> former) {
    return new Sighting(device, state, heardMs, last, Errand.withFormer(errands, former));
  }

  /** The same, for one that this node's list lacks. */
  Sighting unlisted() {
    return state == State.SILENT
        ? new Sighting(device, State.UNLISTED, heardMs, last, List.of())
        : this;
  }

  /** Whether it counts in totals and metrics. */
  boolean counts() {
    return state != State.REVOKED && state != State.UNLISTED;
  }

  String name() {
    return device.name();
  }

  boolean isInTouch() {
    return state == State.CURRENT || state == State.STALE;
  }

  /** Its report, only if that may be taken for the present. */
  Optional<Report> current() {
    return last.filter(_ -> state == State.CURRENT).map(Dated::report);
  }
}

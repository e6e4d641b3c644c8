package harrow.node.fleet;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import java.util.Optional;

/**
 * Says when a device reports: at its start, when it has obeyed, when a change has lasted, and
 * otherwise as seldom as {@link Report#period} says.
 */
final class Reporter {
  /**
   * A change is reported at its second look, so a fault that mends itself in time costs nothing.
   */
  private static final long LOOK_US = 10 * SECOND;

  /** Changes are paced by a token bucket, since a device's neighbours sync each to their disks. */
  private static final long CHANGE_US = 120 * SECOND;

  private static final int BURST = 6;

  /** A disk that takes longer over a report hangs. A coordinator learns that within two minutes. */
  private static final long HUNG_US = 60 * SECOND;

  private final Host host;
  private final Digest digest;
  private final String key;
  private long lookUs = Long.MIN_VALUE;
  private long repeatUs = Long.MIN_VALUE;
  private long bucketFullUs = Long.MIN_VALUE;
  private long putUs = NEVER;
  private boolean differed;

  /** The text that was last put, and the stamp that the board had then. */
  private String latest = "";

  private String replaced = "";
  private String incarnation = "";

  Reporter(Host host) {
    this.host = host;
    digest = new Digest(host);
    key = Report.keyOf(host.identity().name());
  }

  void reportNow() {
    lookUs = repeatUs = Long.MIN_VALUE;
  }

  /** Returns when to be called again. */
  long advance(long nowUs, Visit visit) {
    if (!incarnation.equals(visit.incarnation())) {
      incarnation = visit.incarnation();
      reportNow();
    }
    if (putUs != NEVER && (!visit.isPutting(key) || nowUs - putUs >= HUNG_US)) {
      putUs = NEVER;
      disownIfOutdated(nowUs, visit);
    }
    if (nowUs >= lookUs && !visit.isPutting(key)) {
      lookUs = nowUs + LOOK_US;
      look(nowUs, visit);
    }
    return lookUs > nowUs ? lookUs : nowUs + LOOK_US;
  }

  /**
   * A report is current only while the incarnation that wrote it is in the view. So a device that
   * cannot save the next one ends that incarnation, which takes no disk.
   */
  private void disownIfOutdated(long nowUs, Visit visit) {
    if (visit.board.at(key).orElse(null) instanceof Board.Post stored
        && !stored.text().equals(latest)
        && Report.parse(stored.text())
            .filter(it -> it.incarnation().equals(incarnation))
            .isPresent()) {
      host.log("cannot save its report, so coordinators will show this device as stale");
      visit.renew(nowUs, "this node cannot save its report");
    }
  }

  private void look(long nowUs, Visit visit) {
    String text = digest.take(nowUs, incarnation).text();
    Optional<Board.Post> stored = visit.board.at(key);
    String stamp = stored.map(Board.Post::stamp).orElse("");
    boolean isLost =
        stamp.equals(replaced) || !stored.map(Board.Post::text).equals(Optional.of(latest));
    boolean differs = !text.equals(latest);
    boolean mayChange = bucketFullUs <= nowUs + (BURST - 1) * CHANGE_US;
    boolean isDue = nowUs >= repeatUs || (mayChange && (isLost || (differs && differed)));
    differed = differs;
    if (isDue && visit.put(nowUs, key, text, Report.LIFETIME.toSeconds())) {
      int credentialBytes = host.identity().latest().encode().length;
      repeatUs = nowUs + Report.period(text, credentialBytes).toSeconds() * SECOND;
      bucketFullUs =
          Math.min(Math.max(bucketFullUs, nowUs), nowUs + (BURST - 1) * CHANGE_US) + CHANGE_US;
      putUs = nowUs;
      latest = text;
      replaced = stamp;
      differed = false;
    }
  }
}

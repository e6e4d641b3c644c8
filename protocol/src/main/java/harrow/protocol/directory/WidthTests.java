package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.link.Distance;
import harrow.protocol.link.Link;
import harrow.protocol.link.WidthProbe;
import harrow.protocol.link.WidthProbe.Verdict;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import org.jspecify.annotations.Nullable;

/** Says when the {@link WidthProbe} runs, and keeps what it has shown (D12). */
final class WidthTests {
  /** What a poll has brought. */
  enum News {
    NONE,
    PASSED,
    NARROWED
  }

  /** A failure may be a loss, so it tries again soon, and in the end once in eight minutes. */
  private static final long FIRST_RETRY_US = Promised.FADE_US / 4;

  private static final int MAX_DOUBLINGS = 12;

  /** By then a retry waits out the deepest queue, so no earlier train can count for its own. */
  private static final int FAILURES_BEFORE_COMPARING = 5;

  /** Loss seldom fails so many in a row. Tests that are paid for end there too. */
  private static final int CONCLUSIVE_FAILURES = 3;

  private static final long LONGEST_RETEST_US = 6 * Promised.HEAL_US;

  private final Agenda agenda;
  private final WidthProbe probe;
  private @Nullable Link testing;
  private long nextUs = LONG_AGO;
  private long retestUs = Promised.FADE_US;
  private int failures;
  private int failedRetests;

  // Paths up to these lengths are like one that has had that verdict.
  private long wideUpToUs;
  private long widerUpToUs;

  WidthTests(Agenda agenda, WidthProbe probe) {
    this.agenda = agenda;
    this.probe = probe;
  }

  /** A paid link may be as wide as any local network, so there width alone shows nothing. */
  boolean hasPassed(Link link) {
    return link.distance().us() <= Math.max(widerUpToUs, link.isMetered() ? 0 : wideUpToUs);
  }

  /** Tests that link, unless a test is under way or has lately failed. */
  void test(Link link, @Nullable Link wayOut) {
    if (!link.isMetered()) {
      begin(link, failures < FAILURES_BEFORE_COMPARING ? null : wayOut);
    } else if (wayOut != null && failures < FAILURES_BEFORE_COMPARING + CONCLUSIVE_FAILURES) {
      failures = Math.max(failures, FAILURES_BEFORE_COMPARING);
      begin(link, wayOut);
    }
  }

  /** The same for one that has passed, and is now full. */
  void retest(Link link, @Nullable Link wayOut) {
    begin(link, link.distance().us() <= widerUpToUs ? wayOut : null);
  }

  private void begin(Link link, @Nullable Link wayOut) {
    if (testing == null && agenda.due(nextUs)) {
      testing = link;
      probe.begin(link, wayOut);
      agenda.soon();
    }
  }

  News poll() {
    if (!(testing instanceof Link link && probe.poll() instanceof Verdict verdict)) {
      return News.NONE;
    }
    testing = null;
    if (!link.isFar()) {
      return onRetested(verdict != Verdict.FAILED);
    }
    if (verdict == Verdict.FAILED || (verdict == Verdict.WIDE && link.isMetered())) {
      // If the peer is gone, another should be tried next.
      link.probe();
      nextUs = agenda.nowUs() + (FIRST_RETRY_US << failures);
      failures = Math.min(failures + 1, MAX_DOUBLINGS);
      return News.NONE;
    } else if (!link.distance().isKnown()) {
      return News.NONE;
    }
    failures = 0;
    long reachUs = Distance.reachFrom(link.distance().us());
    if (verdict == Verdict.WIDE) {
      wideUpToUs = Math.max(wideUpToUs, reachUs);
    } else {
      widerUpToUs = Math.max(widerUpToUs, reachUs);
    }
    return News.PASSED;
  }

  private News onRetested(boolean passed) {
    failedRetests = passed ? 0 : failedRetests + 1;
    if (passed) {
      retestUs = Math.min(2 * retestUs, LONGEST_RETEST_US);
      nextUs = agenda.nowUs() + retestUs;
    }
    return failedRetests < CONCLUSIVE_FAILURES ? News.NONE : News.NARROWED;
  }

  /** What was shown no longer holds. */
  void forget() {
    wideUpToUs = widerUpToUs = 0;
    failedRetests = 0;
  }
}

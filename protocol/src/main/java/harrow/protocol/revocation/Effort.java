package harrow.protocol.revocation;

import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Revocations;
import java.util.Arrays;

/** What one peer has made this node do in comparing revocations (R5). It outlasts a reset. */
final class Effort {
  static final int SKETCHES_A_SECOND = 4;

  /** About a tenth of the thinnest uplink. */
  private static final long REPEATED_STATEMENT_US = 100 * Agenda.MS;

  private static final int RUNS_AT_ONCE = 4;
  private static final long RUN_GAP_US = 60 * Agenda.SECOND;

  private final TokenBucket sketches = new TokenBucket(32, SKETCHES_A_SECOND);
  private long latestRun;
  private long runsPaidUs = Agenda.LONG_AGO;
  private long statementsSent;
  private long restUntilUs = Agenda.LONG_AGO;
  private byte[] answeredFrom = new byte[0];

  /** Each takes a pass over all that the node knows, whether it asks or answers. */
  boolean takeSketch(long nowUs) {
    return sketches.take(nowUs);
  }

  /**
   * Whether a bystander may be answered again. News never waits, and only the authority makes any.
   * Nor do a few new runs, each of which may have started with nothing.
   */
  boolean hasRested(long nowUs, long run, Revocations known) {
    if (run != latestRun && runsPaidUs - nowUs < RUNS_AT_ONCE * RUN_GAP_US) {
      latestRun = run;
      runsPaidUs = Math.max(runsPaidUs, nowUs) + RUN_GAP_US;
      statementsSent = 0;
      restUntilUs = nowUs;
    }
    return nowUs >= restUntilUs || !Arrays.equals(answeredFrom, known.digest());
  }

  boolean hasAnswered() {
    return statementsSent > 0;
  }

  /** So many have been sent, of that list. One whole list is free. */
  void onAnswered(long nowUs, int statements, Revocations known) {
    answeredFrom = known.digest();
    statementsSent += statements;
    long repeated = Math.clamp(statementsSent - known.count(), 0, statements);
    restUntilUs = nowUs + repeated * REPEATED_STATEMENT_US;
  }
}

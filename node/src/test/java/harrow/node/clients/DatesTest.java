package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message keeps its date wherever it waits (O17). The two nodes' clocks happen to agree. */
class DatesTest {
  private final Pair pair = new Pair();
  private final Pair.Client ana = pair.join(pair.ana);

  /** Of the receiver, as its datagrams arrive. */
  private long backlogBytes;

  @ParameterizedTest
  @ValueSource(ints = {1, Payload.MAX_BYTES})
  void beforeItsNodeReadsItAndWhileThatHoldsIt(int bytes) {
    long dateMs = pair.nowUs / 1000 - 60_000;
    send(ana, bytes, dateMs);
    pair.runFor(8_000_000);
    Pair.Client bo = pair.join(pair.bo);
    assertThat(dateAt(bo)).isBetween(dateMs, dateMs + 200);
    assertThat(dateAt(ana)).isBetween(dateMs - 1, dateMs + 1);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void inTheNetworkOrInThePausedReceiversSocket(boolean paused, boolean reversed) {
    Pair.Client bo = pair.join(pair.bo);
    bo.awaitMembers(2);
    pair.runFor(2_000_000);
    long dateMs = pair.nowUs / 1000;
    Pair.Client from = reversed ? bo : ana;
    Pair.Client to = reversed ? ana : bo;
    send(from, 1, dateMs);
    from.node.advance(pair.nowUs);
    List<Runnable> detained = pair.detain();
    pair.nowUs += 8_000_000;
    for (Runnable arrival : detained) {
      to.node.protocol().waited(pair.nowUs, paused ? 8_000_000 : 0);
      arrival.run();
    }
    assertThat(dateAt(to)).isBetween(dateMs - 1, dateMs + (paused ? 10 : 1200));
    assertThat(earliestDateAt(to)).isBetween(dateMs - 200, dateMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSureDateCountsTheWaitsAtBothEnds(boolean reversed) {
    assertThat(sureAgeOfOneThatWaited3sAndThen8s(true, reversed)).isBetween(10_990L, 11_001L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evenIfDeliveryMustWaitForALaterPoll(boolean reversed) {
    backlogBytes = Pace.LIMIT_BYTES;
    assertThat(sureAgeOfOneThatWaited3sAndThen8s(true, reversed)).isBetween(10_990L, 11_001L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andNoEstimate(boolean reversed) {
    assertThat(sureAgeOfOneThatWaited3sAndThen8s(false, reversed)).isBetween(2990L, 3001L);
  }

  /**
   * The bridge lets a publication expire by its date, so neither error is harmless (B237, B248).
   */
  @ParameterizedTest
  @CsvSource({"0, false", "8000, false", "0, true", "8000, true"})
  void aClockThatHasLostTimeIsNotTakenForAWaitInTheNetwork(long waitMs, boolean inAnEarlierView) {
    Pair.Client bo = pair.join(pair.bo);
    bo.awaitMembers(2);
    pair.runFor(2_000_000);
    int views = bo.all(Notice.View.class).size();
    for (int freeze = 0; freeze < 10; freeze++) {
      pair.nowUs += 700_000;
      pair.anaLostUs += 700_000;
      pair.runFor(2_000_000);
    }
    assertThat(bo.all(Notice.View.class)).hasSize(views);
    if (inAnEarlierView) {
      bo.leave().await(Notice.Left.class);
      bo.heard.clear();
      bo.join().awaitMembers(2);
      pair.runFor(2_000_000);
    }
    long dateMs = pair.nowUs / 1000;
    send(ana, 1, pair.clockAt(pair.ana) / 1000);
    pair.ana.advance(pair.clockAt(pair.ana));
    List<Runnable> detained = pair.detain();
    pair.nowUs += waitMs * 1000;
    for (Runnable arrival : detained) {
      pair.bo.protocol().waited(pair.nowUs, 0);
      arrival.run();
    }

    // Both ends have seen the slip, and neither knows whose it was, so it is allowed for twice.
    long uncountedMs = Math.min(waitMs, inAnEarlierView ? 1000 : 7900);
    assertThat(dateAt(bo)).isBetween(dateMs - 1, dateMs + uncountedMs + 90);
    assertThat(earliestDateAt(bo)).isLessThanOrEqualTo(dateMs);
  }

  private long sureAgeOfOneThatWaited3sAndThen8s(boolean paused, boolean reversed) {
    Pair.Client bo = pair.join(pair.bo);
    bo.awaitMembers(2);
    pair.runFor(2_000_000);
    Pair.Client from = reversed ? bo : ana;
    Pair.Client to = reversed ? ana : bo;
    send(from, 1, pair.nowUs / 1000 - 3000);
    from.node.advance(pair.nowUs);
    List<Runnable> detained = pair.detain();
    pair.nowUs += 8_000_000;
    long nowMs = pair.nowUs / 1000;
    to.backlogBytes = backlogBytes;
    for (Runnable arrival : detained) {
      to.node.protocol().waited(pair.nowUs, paused ? 8_000_000 : 0);
      arrival.run();
    }
    to.backlogBytes = 0;
    return nowMs - to.await(Notice.Message.class).message().sureDateMs().orElseThrow();
  }

  /** No view lasts an hour (K7), which bounds the allowance for drift. */
  @Test
  void andThoughTheGroupHasBeenCalmForHours() {
    Pair.Client bo = pair.join(pair.bo);
    bo.awaitMembers(2);
    for (int second = 0; second < 130 * 60; second++) {
      pair.runFor(1_000_000);
    }
    long dateMs = pair.nowUs / 1000;
    send(ana, 1, dateMs);
    ana.node.advance(pair.nowUs);
    List<Runnable> detained = pair.detain();
    pair.nowUs += 8_000_000;
    for (Runnable arrival : detained) {
      bo.node.protocol().waited(pair.nowUs, 0);
      arrival.run();
    }
    assertThat(dateAt(bo)).isBetween(dateMs - 1, dateMs + 1900);
  }

  @Test
  void aDateIsNeverInTheFutureAndOtherMessagesHaveNone() {
    Pair.Client bo = pair.join(pair.bo);
    send(ana, 1, Long.MAX_VALUE);
    assertThat(dateAt(bo)).isLessThanOrEqualTo(pair.nowUs / 1000);
    bo.heard.clear();
    send(ana, 1, Long.MIN_VALUE);
    assertThat(dateAt(bo)).isNegative();
    bo.heard.clear();
    ana.send("plain");
    assertThat(bo.await(Notice.Message.class).message().dateMs()).isEmpty();
  }

  @Test
  void aShortWaitInTheNetworkIsWithinTheBounds() {
    Pair.Client bo = pair.join(pair.bo);
    bo.awaitMembers(2);
    pair.runFor(2_000_000);
    long dateMs = pair.nowUs / 1000;
    send(ana, 1, dateMs);
    ana.node.advance(pair.nowUs);
    List<Runnable> detained = pair.detain();
    pair.nowUs += 450_000;
    detained.forEach(Runnable::run);

    assertThat(earliestDateAt(bo)).isBetween(dateMs - 200, dateMs);
    assertThat(dateAt(bo)).isGreaterThanOrEqualTo(dateMs);
  }

  private static void send(Pair.Client client, int bytes, long dateMs) {

    Payload payload = new Payload(new byte[bytes], false);
    client.ask(
        new Request.Send(
            GROUP, "r", payload, 30_000, 2, Priority.NORMAL, "", OptionalLong.of(dateMs)));
  }

  private static long dateAt(Pair.Client client) {
    return client.await(Notice.Message.class).message().dateMs().orElseThrow();
  }

  private static long earliestDateAt(Pair.Client client) {
    return client.await(Notice.Message.class).message().earliestDateMs().orElseThrow();
  }
}

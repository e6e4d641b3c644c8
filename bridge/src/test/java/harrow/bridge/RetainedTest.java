package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What subscribers are told of the node's values, which come live and from its disk. */
class RetainedTest extends Rig {
  RetainedTest() {
    say(CONNECT_3 + subscribe("g/#"));
    broker.on(new StoreEvent.CaughtUp("g"));
  }

  private static Value value(String topic, int stamp, String text, int qos, long expiresMs) {
    String envelope = "{\"mqtt\":\"%s\",\"text\":\"%s\",\"qos\":%d}".formatted(topic, text, qos);
    return new Value(
        "g",
        topic,
        new Stamp("%06d".formatted(stamp)),
        "b",
        text.isEmpty(),
        new Payload.Text(envelope),
        Optional.of(Duration.ofMillis(expiresMs)).filter(left -> !left.isNegative()));
  }

  private static Value value(int stamp, String text) {
    return value("g/x", stamp, text, 1, -1);
  }

  private void live(Value value) {
    broker.on(new StoreEvent.Live(message(OTHER, value.payload()), value));
  }

  private void stored(Value value) {
    broker.on(new StoreEvent.Changed(value));
  }

  private List<String> served() {
    return broker.retained(null, "g/#").stream()
        .map(each -> new String(each.body(), UTF_8))
        .toList();
  }

  private void assertHeard(String... bodies) {
    assertThat(heard())
        .isEqualTo(
            Stream.of(bodies).map(body -> publish("g/x", body)).collect(Collectors.joining()));
  }

  @Test
  void theClearingOfAnotherProgramsValueIsNotPassedOnAsThatValue() {
    Payload open = new Payload.Text("open");
    for (boolean cleared : new boolean[] {false, true}) {
      var value = new Value("g", "ford", new Stamp("1"), "b", cleared, open, Optional.empty());
      broker.on(new StoreEvent.Live(message(OTHER, open), value));
    }

    assertThat(heard()).isEqualTo(publish("g", "open") + publish("g", ""));
  }

  @Test
  void aValueThatThisSideMissedReplacesItsStaleOne() {
    live(value(1, "4.2"));
    stored(value(2, "9.9"));
    pass(Mirror.LIVE_WITHIN_MS);
    assertHeard("4.2", "9.9");
    assertThat(served()).containsExactly("9.9");
  }

  @Test
  void eachLiveValueIsHeardOnceAndInOrderThoughTheStoreIsAhead() {
    stored(value(3, "c"));
    for (int stamp = 1; stamp <= 3; stamp++) {
      pass(Mirror.LIVE_WITHIN_MS - 1);
      live(value(stamp, "abc".substring(stamp - 1, stamp)));
    }
    stored(value(3, "c"));
    pass(60_000);
    assertHeard("a", "b", "c");
  }

  @Test
  void soAreThisBridgesOwnHoweverLongTheyWait() {
    say("3106 0003672f78 61" + "3106 0003672f78 62");
    stored(valueOf(sent.getLast()));
    pass(10_000);
    sent.forEach(this::echo);
    pass(10_000);
    assertHeard("a", "b");
  }

  @Test
  void aLateLoserIsFollowedByTheWinner() {
    live(value(2, "shut"));
    live(value(1, "open"));
    assertHeard("shut", "open", "shut");
    assertThat(served()).containsExactly("shut");
  }

  @Test
  void atQos0ALateLoserIsDroppedSoThatTheWinnerIsHeardOnce() {
    live(value(2, "shut"));
    live(value("g/x", 1, "open", 0, -1));
    assertHeard("shut");
  }

  @Test
  void theWinnerIsRepeatedEvenToItsPublisherUnderNoLocal() {
    connect(CONNECT_5 + "8209 0001 00 0003672f78 04" + "3107 0003672f78 00 32");
    echo(sent.getFirst());
    live(value(1, "1"));
    assertThat(heard()).isEqualTo("30070003672f780031" + "30070003672f780032");
  }

  @Test
  void aClearedTopicStaysClear() {
    live(value(1, "4.2"));
    stored(value(3, ""));
    pass(Mirror.LIVE_WITHIN_MS);
    live(value(2, "5.0"));
    assertHeard("4.2", "", "5.0", "");
    assertThat(served()).isEmpty();
  }

  @Test
  void anEmptyPublicationIsAClearing() {
    say("3105 0003672f78");
    assertThat(sent.getFirst().put().clear()).isTrue();
  }

  @Test
  void aValueGoesAgainUnderItsFirstStampAndIsAcknowledgedOnlyOnceConfirmed() {
    say("3308 0003672f78 0001 31");
    view("g", "next");
    sent.getFirst().outcome().complete(new Outcome.Unknown());
    assertThat(sent.getLast().put())
        .isEqualTo(
            sent.getFirst()
                .put()
                .again(sent.getFirst().stamp())
                .onlyInView("next")
                .inChain(sent.getLast().chain().orElseThrow()));
    assertThat(heard()).isEmpty();
    confirmAll();
    assertThat(heard()).isEqualTo("40020001");
  }

  @Test
  void inWhateverOrderValuesComeTheHighestIsServedAndHeardLast() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<Runnable> events = new ArrayList<>();
      String last = "";
      for (int stamp = 4 * round; stamp < 4 * round + 4; stamp++) {
        last = random.nextInt(4) == 0 ? "" : "v" + stamp;
        Value value = value("g/x", stamp, last, random.nextInt(2), -1);
        events.add(() -> stored(value));
        events.addAll(Collections.nCopies(random.nextInt(3), () -> live(value)));
        events.add(() -> pass(random.nextInt(3000)));
      }
      String before = publish("g/x", String.join("", served()));
      Collections.shuffle(events, random);
      events.forEach(Runnable::run);
      pass(Mirror.LIVE_WITHIN_MS);
      assertThat(String.join("", served())).isEqualTo(last);
      assertThat(before + heard()).endsWith(publish("g/x", last));
    }
  }

  @Test
  void nothingIsServedFromAnOldDiskUntilItsNodeHasCaughtUp() {
    loseTheNode();
    regainTheNode();
    stored(value(1, "stale"));
    assertThat(connect(CONNECT_3 + subscribe("g/#"))).isEqualTo(ACCEPTED + "9003000100");
    stored(value(2, "fresh"));
    broker.on(new StoreEvent.CaughtUp("g"));
    assertThat(heard()).isEqualTo(packet("31", string("g/x") + hex("fresh")));
  }

  /** B2204. */
  @Test
  void norAfterAHealUntilItHasTheOtherSidesValues() {
    live(value(1, "stale"));
    heal();
    assertThat(connect(CONNECT_3 + subscribe("g/#"))).isEqualTo(ACCEPTED + "9003000100");
    stored(value(2, "fresh"));
    broker.on(new StoreEvent.CaughtUp("g"));
    pass(Mirror.LIVE_WITHIN_MS);

    assertThat(heard()).isEqualTo(publish("g/x", "fresh"));
    assertThat(connect(CONNECT_3 + subscribe("g/#"))).endsWith(retained("fresh"));
    assertThat(catchUps).isOne();
  }

  @Test
  void aSubscriptionWaitsForEachHealBeforeItAndNoOther() {
    live(value(1, "4.2"));
    heal();
    connect(CONNECT_3 + subscribe("g/#"));
    var first = channel;
    heal();
    connect(ANONYMOUS + subscribe("g/#"));

    broker.on(new StoreEvent.CaughtUp("g"));
    assertThat(heard(first)).isEqualTo(retained("4.2"));
    assertThat(heard()).isEmpty();

    broker.on(new StoreEvent.CaughtUp("g"));
    assertThat(heard(first)).isEmpty();
    assertThat(heard()).isEqualTo(retained("4.2"));
  }

  @Test
  void aMemberThatGivesNothingHoldsItUpForOnlySoLong() {
    live(value(1, "4.2"));
    heal();
    connect(CONNECT_3 + subscribe("g/#"));
    pass(Heal.PATIENCE_MS - 1);
    assertThat(heard()).isEmpty();
    pass(1);
    assertThat(heard()).isEqualTo(retained("4.2"));
  }

  /** B2714. */
  @Test
  void aSubscriptionBehindAnotherHealsWaitCountsItsMinuteFromWhenItWasMade() {
    live(value(1, "4.2"));
    heal();
    connect(CONNECT_3 + subscribe("g/#"));
    var first = channel;
    pass(6_000);
    heal();
    connect(ANONYMOUS + subscribe("g/#"));

    pass(Heal.PATIENCE_MS - 6_000);
    assertThat(heard(first)).isEqualTo(retained("4.2"));
    pass(6_000 - 1);
    assertThat(heard()).isEmpty();
    pass(1);
    assertThat(heard()).isEqualTo(retained("4.2"));

    broker.on(new StoreEvent.CaughtUp("g"));
    assertThat(heard()).isEmpty();
  }

  /** B2714. */
  @Test
  void aSubscriptionThatWaitsGetsEachValueOnce() {
    live(value("g/old", 1, "ours", 1, -1));
    heal();
    connect(CONNECT_3 + subscribe("g/+"));
    var first = channel;
    stored(value("g/far", 2, "theirs", 1, -1));
    live(value("g/new", 3, "alarm", 1, -1));
    pass(Mirror.LIVE_WITHIN_MS);
    connect(ANONYMOUS + subscribe("g/+"));
    broker.on(new StoreEvent.CaughtUp("g"));

    assertThat(heard(first))
        .isEqualTo(
            publish("g/new", "alarm") + publish("g/far", "theirs") + retained("g/old", "ours"));
    assertThat(heard())
        .isEqualTo(
            retained("g/old", "ours") + retained("g/far", "theirs") + retained("g/new", "alarm"));
  }

  @Test
  void soDoesOneThatWaitsForItsNodeToCatchUp() {
    loseTheNode();
    regainTheNode();
    connect(CONNECT_3 + subscribe("g/#"));
    live(value(1, "4.2"));
    broker.on(new StoreEvent.CaughtUp("g"));
    assertHeard("4.2");
  }

  private void heal() {
    broker.on(new Event.Gap("g", "v", "merge", List.of("b")));
  }

  private static String retained(String topic, String body) {
    return packet("31", string(topic) + hex(body));
  }

  private static String retained(String body) {
    return retained("g/x", body);
  }

  @Test
  void aValueThatWasHeardMeanwhileIsNotLeftStandingIfItWasCleared() {
    loseTheNode();
    regainTheNode();
    connect(CONNECT_3 + subscribe("g/#"));
    live(value(1, "4.2"));
    stored(value(2, ""));
    broker.on(new StoreEvent.CaughtUp("g"));
    pass(Mirror.LIVE_WITHIN_MS);
    assertHeard("4.2", "");
  }

  @Test
  void aNewSubscriberGetsThemOldestFirst() {
    live(value("g/c", 1, "cross the bridge", 1, -1));
    live(value("g/a", 2, "hold", 1, -1));
    live(value("g/b", 3, "turn back", 1, -1));
    assertThat(served()).containsExactly("cross the bridge", "hold", "turn back");
  }

  @Test
  void aValueIsServedForJustTheTimeThatItHasLeft() {
    live(value("g/x", 1, "4.2", 1, 2500));
    pass(2499);
    assertThat(served()).containsExactly("4.2");
    pass(1);
    assertThat(served()).isEmpty();
  }

  @Test
  void oneThatExpiredOnItsWayReplacesTheLastButIsNotHeard() {
    live(value(1, "4.2"));
    live(value("g/x", 2, "9.9", 1, 0));
    assertHeard("4.2");
    assertThat(served()).isEmpty();
  }

  @Test
  void aRevokedDevicesValueGivesWayToTheOneBefore() {
    live(value(2, "forged"));
    broker.on(new StoreEvent.Dropped("g", "g/x", value(2, "").stamp()));
    stored(value(1, "4.2"));
    pass(Mirror.LIVE_WITHIN_MS);
    assertHeard("forged", "", "4.2");
  }

  @ParameterizedTest
  @CsvSource({"g/x, 1", "river, 0", "h/x, 0", "g/+, 0", "$harrow/views/g, 0"})
  void anotherProgramsValueIsRetainedIfItsKeyIsATopicOfItsGroup(String key, int served) {
    live(new Value("g", key, new Stamp("1"), "b", false, new Payload.Text("1"), Optional.empty()));
    assertThat(broker.retained(null, "#")).hasSize(served);
    assertThat(broker.retained(null, "$harrow/#")).hasSize(1);
  }

  @Test
  void theBridgeItselfSaysNothingInTheGroup() {
    live(value(1, "4.2"));
    view("g", "merged");
    pass(3_600_000);
    assertThat(requests).isEmpty();
  }
}

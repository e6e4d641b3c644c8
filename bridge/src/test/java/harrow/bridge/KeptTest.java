package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.StoreEvent;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A bridge that keeps QoS 1 for twenty seconds. */
class KeptTest extends Rig {
  KeptTest() {
    keepFor = Optional.of(Duration.ofSeconds(20));
  }

  @Test
  void aLateMessageLosesOnlyTheTimeForWhichItWasKept() {
    say(CONNECT_5 + packet("32", "000167 0001 05 0200000064 31"));
    Rig far = new Rig();
    far.say(CONNECT_5 + "8207 0001 00 000167 01");
    far.broker.on(late(sent.getFirst()));
    assertThat(far.heard()).endsWith("02%08x31".formatted(100 - 5));
  }

  @Test
  void oneThatAViewLeftUndeliveredKeepsItsPlaceAtItsOwnBridge() {
    say(CONNECT_3 + subscribe("g"));
    broker.on(new StoreEvent.CaughtUp("g"));
    say("3306 000167 0001 31" + "3206 000167 0002 32" + "3306 000167 0003 33");
    view("g", "next");
    sent.get(1).outcome().complete(new Outcome.Unknown());
    broker.on(late(sent.get(1)));
    echo(sent.get(3));
    echo(sent.get(4));
    broker.on(late(sent.get(1)));
    pass(1000);
    assertThat(heard()).isEqualTo(publish("g", "1") + publish("g", "2") + publish("g", "3"));
  }

  @Test
  void whatFitsASessionNeedsNoDisk() {
    say(STORED + "8206 0001 000167 01" + "e000");
    IntStream.range(0, 280).forEach(this::deliverLarge);
    disk.clear();
    assertThat(readAll(280, _ -> {})).containsSubsequence(numbers(280));
  }

  @Test
  void aLiveOneWaitsForThoseThatWerePostponed() {
    say(STORED + "8206 0001 000167 01" + "e000");
    IntStream.range(0, 400).forEach(this::deliverLarge);
    IntConsumer more =
        read -> {
          if (read % 2 == 0 && read < 400) {
            deliverLarge(400 + read / 2);
          }
        };
    assertThat(readAll(600, more)).containsSubsequence(numbers(600));
  }

  private void deliverLarge(int number) {
    Payload text = new Payload.Text("%-50000s".formatted("<" + number + ">"));
    disk.add(kept("b." + number, text, true, Duration.ofHours(1)));
    broker.on(new KeptEvent.Live(message(OTHER, text), disk.getLast()));
  }

  @Test
  void aWillThatTheBridgeItselfPublishesIsNotKept() {
    say(WITH_WILL + "3006 000167 313131");
    channel.close();
    connect(CONNECT_3);
    Sent will = sent.getLast();
    assertThat(will.body()).isEqualTo("w");
    assertThat(keptBodies).isEmpty();
  }

  @Test
  void aLateMessageWhoseExpiryHasPassedIsNotSent() {
    say(CONNECT_5 + packet("32", "000167 0001 05 0200000003 31"));
    Rig far = new Rig();
    far.say(CONNECT_5 + "8207 0001 00 000167 01");
    far.broker.on(
        new KeptEvent.Arrived(kept("a.1", sent.getFirst().payload(), true, Duration.ZERO), ""));
    assertThat(far.heard()).isEmpty();
  }

  private static KeptEvent late(Sent own) {
    KeptMessage message = kept("a." + own.body(), own.payload(), true, Duration.ofSeconds(15));
    return new KeptEvent.Arrived(message, "");
  }
}

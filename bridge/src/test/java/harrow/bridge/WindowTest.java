package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Outcome;
import harrow.client.Put;
import harrow.client.Stamp;
import harrow.testing.OpenBug;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the bridge has open at its node shuts out no other sender. The node's disk hangs. */
class WindowTest extends Rig {
  private static final int FRAME_BYTES = 40_000;

  @Override
  public CompletableFuture<Outcome> put(Put put, Consumer<Stamp> stored) {
    return super.put(put, _ -> {});
  }

  @Test
  void aThinLinkIsGivenLessThanItCarriesInASendsUsualHold() {
    int frameMs = 3300;
    film();
    for (int confirmed = 0; confirmed < 50; confirmed++) {
      assertThat((sent.size() - confirmed) * frameMs).as("ms of backlog").isLessThan(15_000);
      pass(frameMs);
      sent.get(confirmed).outcome().complete(STABLE);
    }
  }

  @Test
  void soIsOneThatSeveralGroupsShare() {
    int frameMs = 3300;
    for (int group = 0; group < 6; group++) {
      film("g" + group);
    }
    for (int confirmed = 0; confirmed < 60; confirmed++) {
      assertThat((sent.size() - confirmed) * frameMs).as("ms of backlog").isLessThan(15_000);
      pass(frameMs);
      sent.get(confirmed).outcome().complete(STABLE);
    }
    for (int group = 0; group < 6; group++) {
      assertThat(sentTo("g" + group)).as("its turns").hasSizeGreaterThan(7);
    }
  }

  /** B2776. The far groups' publications are small, just small enough, or large. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 4096, FRAME_BYTES})
  void farGroupsThatAreBusyHoldUpNoLocalOnesLargePublications(int farBytes) {
    for (int group = 0; group < 4; group++) {
      film("g" + group + "/far", farBytes);
    }
    for (int confirmed = 0; confirmed < 8; confirmed++) {
      pass(3300);
      sent.get(confirmed).outcome().complete(STABLE);
    }

    film("g9");
    for (int confirmed = 0; confirmed < sentTo("g9").size(); confirmed++) {
      sentTo("g9").get(confirmed).outcome().complete(STABLE);
    }
    assertThat(sentTo("g9")).hasSize(100);
  }

  @Test
  void aSlowGroupWaitsForOneThatIsHeldOnlySoLong() {
    film("g0");
    film("g1");
    pass(10_000);
    sentTo("g0").getFirst().outcome().complete(STABLE);
    pass(Window.STALLED_MS - 10_000);
    assertThat(sentTo("g0")).hasSizeGreaterThan(1);
  }

  @Test
  void norForOthersSmallPublications() {
    film("g0");
    for (int group = 1; group < 5; group++) {
      film("g" + group, 1000);
    }
    pass(3300);
    sentTo("g0").getFirst().outcome().complete(STABLE);
    assertThat(sentTo("g0")).hasSizeGreaterThan(1);
  }

  @Test
  @OpenBug(id = "B2520", failsWith = "ms of backlog")
  void norIsALinkThatHasJustTurnedThin() {
    film();
    for (int confirmed = 0; confirmed < 30; confirmed++) {
      pass(10);
      sent.get(confirmed).outcome().complete(STABLE);
    }
    assertThat((sent.size() - 30) * 3300).as("ms of backlog").isLessThan(15_000);
  }

  private List<Sent> sentTo(String group) {
    return sent.stream().filter(each -> each.send().group().equals(group)).toList();
  }

  @Test
  void aFastLinkSoonHasTheWholeWindow() {
    film();
    for (int confirmed = 0; confirmed < 30; confirmed++) {
      pass(10);
      sent.get(confirmed).outcome().complete(STABLE);
    }
    assertThat((sent.size() - 30) * FRAME_BYTES).isGreaterThan(700_000);
  }

  @Test
  void aPlainPublicationPassesAWindowThatAHungDiskKeepsFull() {
    retainMany();
    int atNode = sent.size();
    connect(ANONYMOUS + publish("g", "alarm") + publish("g", "next"));
    pass(6000);
    pass(6000);
    assertThat(requests.subList(atNode, requests.size())).containsExactly("alarm");
  }

  /** B2604. */
  @Test
  void soDoesOneBehindAPutWhoseViewHasEnded() {
    say(CONNECT_3 + packet("31", string("g/x") + hex("1")));
    view("g", "next");
    connect(ANONYMOUS + publish("g", "alarm"));
    pass(6000);
    assertThat(requests).containsExactly("1", "alarm");
  }

  /** B2603. */
  @Test
  void aNodeThatStandsStillIsNotTakenForAHungDisk() {
    saysDiskHangs = new CompletableFuture<>();
    retainMany();
    say(publish("g", "round done"));
    pass(8000);
    saysDiskHangs.complete(false);
    pass(8000);
    confirmAll();
    assertThat(sent).hasSize(601);
  }

  @Test
  void valuesWaitForTheDiskWhileNothingPlainIsBehindThem() {
    retainMany();
    pass(60_000);
    confirmAll();
    assertThat(sent).hasSize(600);
  }

  private void retainMany() {
    say(CONNECT_3 + packet("31", string("g/x") + hex("1")).repeat(600));
  }

  private void film() {
    film("g");
  }

  private void film(String group) {
    film(group, FRAME_BYTES);
  }

  private void film(String topic, int bytes) {
    byte[] frame = new byte[bytes];
    Arrays.fill(frame, (byte) 'x');
    for (int i = 0; i < 100; i++) {
      broker.publish(
          "camera",
          new Publication(topic, frame, 1, false, MqttProperties.NO_PROPERTIES, ""),
          _ -> {});
    }
  }
}

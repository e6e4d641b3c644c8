package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Outcome;
import harrow.client.Put;
import harrow.client.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's publications keep their order when the node is slow, or turns one of them away. */
class RefusalOrderTest extends Rig {
  private boolean diskFails;

  @Override
  public CompletableFuture<Outcome> put(Put put, Consumer<Stamp> stored) {
    return super.put(put, diskFails ? _ -> {} : stored);
  }

  private static String numbered(String first, int id) {
    return packet(first, string("g/x") + "%04x".formatted(id) + hex("" + id));
  }

  @ParameterizedTest
  @ValueSource(strings = {"32", "33", "34", "35"})
  void theNodeIsNeverAskedToGiveUpOneThatWouldGoAgain(String first) {
    say(CONNECT_3 + numbered(first, 1));
    Sent only = sent.getFirst();
    assertThat(only.put() == null ? only.send().hold() : only.put().hold())
        .isGreaterThan(Duration.ofDays(1));
  }

  @Test
  void whatWaitsBehindARefusalDoesNotGoAheadOfItsSecondCopy() {
    say(STORED);
    for (int id = 1; id <= 1000; id++) {
      say(numbered("34", id));
    }
    int atNode = sent.size();
    assertThat(atNode).isLessThan(1000);
    sent.getFirst().outcome().complete(new Outcome.Refused("too many sends are open"));
    confirmAll();
    assertThat(sent).hasSize(atNode);
  }

  /** As a node does, it refuses the rest of that one's chain. */
  private void fail(Sent first, Outcome outcome) {
    List<Sent> behind =
        sent.stream()
            .filter(it -> it != first && it.chain().isPresent() && it.chain().equals(first.chain()))
            .toList();
    first.outcome().complete(outcome);
    behind.forEach(it -> it.outcome().complete(new Outcome.Refused(Lane.CHAIN_BROKEN)));
  }

  private List<String> confirmed() {
    return sent.stream().filter(it -> it.outcome().join().equals(STABLE)).map(Sent::body).toList();
  }

  /** B2436. The second is retained, or plain. */
  @ParameterizedTest
  @CsvSource({"35, 3d", "34, 3c"})
  void whatIsAlreadyAtTheNodeDoesNotPassARefusedOneEither(String second, String again) {
    diskFails = true;
    say(STORED + numbered("35", 1) + numbered(second, 2));
    fail(sent.getFirst(), new Outcome.Refused("the disk is full"));
    diskFails = false;
    pass(Broker.TICK_MS);
    confirmAll();
    connect(STORED + numbered("3d", 1) + numbered(again, 2));
    confirmAll();
    assertThat(confirmed()).containsExactly("1", "2");
    assertThat(heard()).isEqualTo("50020001" + "50020002");
  }

  @Test
  void norOneInDoubtThatTheBridgeSendsAgain() {
    diskFails = true;
    say(STORED + numbered("33", 1) + numbered("32", 2));
    fail(sent.getFirst(), new Outcome.Unknown());
    pass(Broker.TICK_MS);
    confirmAll();
    assertThat(confirmed()).containsExactly("1", "2");
    assertThat(sent.getLast().chain()).isNotEqualTo(sent.getFirst().chain());
  }

  @Test
  void anotherClientsPublicationsAreNotRefusedWithIt() {
    diskFails = true;
    say(STORED + numbered("33", 1));
    connect(ANONYMOUS + numbered("32", 2));
    fail(sent.getFirst(), new Outcome.Refused("the disk is full"));
    confirmAll();
    assertThat(confirmed()).containsExactly("2");
  }

  @Test
  void aValueInDoubtIsNotStampedAfterALaterOne() {
    diskFails = true;
    say(STORED + numbered("33", 1));
    diskFails = false;
    say(numbered("33", 2));
    sent.getFirst().outcome().complete(new Outcome.Unknown());
    confirmAll();
    pass(Broker.TICK_MS);
    assertThat(requests).containsExactly("1", "2");
    assertThat(heard()).as("acknowledgements").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWillWaitsForAFullLinkButNotForADiskThatHangs(boolean hangs) {
    diskFails = hangs;
    say(WITH_WILL + numbered("33", 1));
    channel.close();
    pass(Outgoing.DISK_MS);
    assertThat(requests.contains("fire")).isEqualTo(hangs);
  }

  @Test
  void andForANodeThatStandsStill() {
    diskFails = true;
    saysDiskHangs = new CompletableFuture<>();
    say(WITH_WILL + numbered("33", 1));
    channel.close();
    pass(Outgoing.DISK_MS);
    assertThat(requests).doesNotContain("fire");
  }

  @Test
  void valuesThatAreAllInDoubtGoAgainInOrder() {
    diskFails = true;
    say(STORED + numbered("33", 1) + numbered("33", 2));
    sent.get(0).outcome().complete(new Outcome.Unknown());
    sent.get(1).outcome().complete(new Outcome.Unknown());
    pass(Broker.TICK_MS);
    assertThat(requests).containsExactly("1", "2", "1", "2");
  }
}

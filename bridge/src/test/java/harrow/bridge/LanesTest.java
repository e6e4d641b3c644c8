package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Outcome;
import harrow.client.Send;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A node refuses beyond 7/8 MiB that are held for a group, and 7 MiB that are open for a client.
 */
class LanesTest {
  private record Open(Send send, CompletableFuture<Outcome> outcome) {}

  private final List<Open> open = new ArrayList<>();
  private final Lanes lanes =
      new Lanes(send -> {
        open.add(new Open(send, new CompletableFuture<>()));
        return open.getLast().outcome();
      });

  @Test
  void aGroupThatIsBehindIsGivenNoMoreThanItsNodeHoldsAndLosesNothing() {
    flood("g");
    assertThat(openBytes()).isLessThan(7 << 17);
    int sent = 0;
    for (; !open.isEmpty(); sent++) {
      open.removeFirst().outcome().complete(new Outcome.Stable("v", 1, List.of()));
    }
    assertThat(sent).isEqualTo(200);
  }

  @Test
  void largeMessagesInSomeGroupsLeaveRoomAtTheNodeForAnother() {
    for (int group = 0; group < 9; group++) {
      flood("g" + group);
    }
    var _ = lanes.send(Send.text("quiet", "4.2"));
    assertThat(open.getLast().send().group()).isEqualTo("quiet");
    assertThat(openBytes()).isLessThan(7 << 20);
  }

  private void flood(String group) {
    Send large = Send.text(group, "x".repeat(60_000));
    for (int i = 0; i < 200; i++) {
      var _ = lanes.send(large);
    }
  }

  private long openBytes() {
    return open.stream().mapToLong(each -> each.send().payload().bytes().length).sum();
  }
}

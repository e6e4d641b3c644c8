package harrow.tak;

import static harrow.tak.Events.xml;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Outcome;
import harrow.tak.CotParser.Malformed;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** One client costs only itself. */
class FeedTest extends PlayedGroup {
  private static final String CHAT = xml("1", "b-t-f", "h-e", "help");
  private static final String ALERT = xml("bo-9-1-1", "b-a-o-tbl", "h-e", "");
  private static final String FILLING = "x".repeat(58_000);

  private static String marker(int number, String detail) {
    return xml("m" + number, "a-h-G", "h-e", detail);
  }

  private static String position(int number, String detail) {
    return xml("unit" + number, "a-f-G", "m-g", detail);
  }

  @Test
  void aFullMapRefusesMarkersAtOnceAndTakesAllElse() throws Malformed {
    long saved = 0;
    for (int i = 0; ana.notices.isEmpty(); i++) {
      ana.send(marker(i, FILLING));
      if (asked.poll() instanceof Asked put) {
        saved += put.change.text().length();
        put.save(1);
      }
    }
    assertThat(saved >> 20).isEqualTo(62);
    assertThat(ana.notices).singleElement().asString().contains("the map is full");
    assertThat(map.outbox.size()).isZero();

    bo.send(ALERT);
    bo.send(CHAT);
    bo.send(DELETION.replace("ford", "m0"));
    assertThat(asked).map(each -> each.change.text()).containsExactly(ALERT, CHAT, "");
    asked.removeLast().save(2);
    bo.send(marker(-1, FILLING));
    assertThat(bo.notices).isEmpty();
  }

  @Test
  void aFeedLeavesOthersRoomInTheOutboxAndTheirTurnAtTheNode() throws Malformed {
    for (int i = 0; i < 600; i++) {
      ana.send(marker(i, FILLING));
    }
    assertThat(ana.notices).isNotEmpty().allMatch(each -> each.contains("too much is waiting"));
    ana.notices.clear();
    ana.send(CHAT.replace("help", FILLING));
    bo.send(OPEN);
    assertThat(ana.notices).isEqualTo(bo.notices).isEmpty();

    asked.remove().save(1);
    asked.remove().save(1);
    assertThat(asked.getLast().change.text()).isEqualTo(OPEN);
  }

  @Test
  void aFeedsLiveMessagesDoNotQueueAheadOfOthers() throws Malformed {
    String filling = "x".repeat(20_000);
    ana.send(marker(1, filling));
    asked.getFirst().save(1);
    ana.send(marker(2, filling));
    bo.send(OPEN);
    asked.getFirst().live.complete(new Outcome.Unknown());
    ana.send(marker(3, filling));

    assertThat(asked).map(each -> each.change.mayQueue()).containsExactly(true, false, true, true);
  }

  @Test
  void aClientWaitsForOneBatchOfAFeedsSyncsAndTheServersThreadForNone() throws Malformed {
    Queue<Runnable> waiting = new ArrayDeque<>();
    syncs = waiting::add;
    for (int i = 0; i < 200; i++) {
      ana.send(marker(i, ""));
    }
    pass(1000);
    bo.send(CHAT);
    pass(9000);
    assertThat(ana.notices).isEmpty();
    waiting.remove().run();
    pass(1000);

    waiting.remove().run();
    waiting.remove().run();
    assertThat(bo.notices).singleElement().asString().contains("has it on disk");
    assertThat(ana.notices).hasSizeLessThan(64);
    while (waiting.poll() instanceof Runnable sync) {
      sync.run();
    }
    assertThat(ana.notices).hasSize(200);
  }

  @Test
  void aFrozenNodeKeepsNoClientFromBeingRead() {
    Wire wire = new Wire();
    for (int i = 0; i < 1000; i++) {
      wire.send(position(i, ""));
    }
    assertThat(wire.isRead()).isTrue();
    assertThat(bo.news()).hasSize(1000);

    for (int i = 0; i < 100; i++) {
      wire.send(marker(i, ""));
    }
    assertThat(wire.isRead()).as("while the node may only be busy").isFalse();
    pass(2000);
    for (int i = 100; i < 200; i++) {
      wire.send(marker(i, ""));
    }
    assertThat(wire.isRead()).isTrue();
  }

  @Test
  void positionsWaitBehindTheirOwnClientsAloneAndNotForLong() throws Malformed {
    for (int i = 0; i < 1000; i++) {
      ana.send(position(i, ""));
    }
    bo.send(position(-1, ""));
    assertThat(sent.removeLast().xml()).isEqualTo(position(-1, ""));

    pass(1500);
    ana.send(position(999, "moved"));
    pass(500);
    List<Sent> open = List.copyOf(sent);
    sent.clear();
    open.forEach(each -> each.wentOut().complete(true));
    assertThat(sent).map(Sent::xml).containsExactly(position(999, "moved"));
  }

  @Test
  void aBurstCrossesWholeOnAWayThatIsLongAndNotFull() throws Malformed {
    for (int i = 0; i < 1500; i++) {
      ana.send(position(i, ""));
    }

    int crossed = 0;
    while (!sent.isEmpty()) {
      List<Sent> open = List.copyOf(sent);
      sent.clear();
      pass(800);
      open.forEach(each -> each.wentOut().complete(true));
      crossed += open.size();
    }

    assertThat(crossed).isEqualTo(1500);
  }

  @Test
  void thePictureIsBoundedInBytesAndNotInLetters() {
    for (int i = 0; i < 700; i++) {
      heard(position(i, "Ж".repeat(29_000)));
    }
    assertThat(ana.news().size() * 58_000).isBetween(31 << 20, 32 << 20);
  }
}

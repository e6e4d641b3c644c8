package harrow.protocol.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Ana and Bo share a view, in which Ana has delivered a message of her own. */
class SafetyTest {
  private final Safety safety = new Safety();
  private final Consumer<Event> ana = safety.watch(_ -> 1);
  private final Consumer<Event> bo = safety.watch(_ -> 0);

  SafetyTest() {
    ana.accept(view("ana", "v1", "k1", "ana", "bo"));
    bo.accept(view("bo", "v1", "k1", "ana", "bo"));
    ana.accept(message("v1", "go"));
  }

  @Test
  void twoKeys() {
    ana.accept(view("ana", "v2", "k2", "ana", "bo"));
    assertViolation(bo, view("bo", "v2", "k3", "ana", "bo"), "two keys");
  }

  @Test
  void aKeyThatOutlivesItsView() {
    assertViolation(ana, view("ana", "v2", "k1", "ana"), "a key used again");
  }

  @Test
  void aSendUnderTheOldKey() {
    String group = message("v1", "go").group();
    ana.accept(new Event.Rekeying(group));
    ana.accept(new Event.Outcome(group, 1, new Result.Unknown("v1", false)));
    assertViolation(ana, new Event.Outcome(group, 2, new Result.Unknown("v1", false)), "had ended");
  }

  @Test
  void twoOrders() {
    assertViolation(bo, message("v1", "stay"), "two orders");
  }

  @Test
  void aSecondDelivery() {
    assertViolation(ana, message("v1", "go"), "a number used again");
  }

  @Test
  void aDeliveryInALaterView() {
    bo.accept(view("bo", "v2", "k2", "bo"));
    assertViolation(bo, message("v1", "go"), "outside its view");
  }

  @Test
  void movingTogetherWithDifferentMessages() {
    ana.accept(view("ana", "v2", "k2", "ana", "bo"));
    assertViolation(bo, view("bo", "v2", "k2", "ana", "bo"), "delivered differently");
  }

  @Test
  void stableForOneThatThenMovesOnWithoutIt() {
    ana.accept(outcome(new Result.Stable("v1", 1)));
    assertViolation(bo, view("bo", "v2", "k2", "bo"), "never delivered");
  }

  @Test
  void stableForOneThatHasMovedOnWithoutIt() {
    bo.accept(view("bo", "v2", "k2", "bo"));
    assertViolation(ana, outcome(new Result.Stable("v1", 1)), "never delivered");
  }

  @Test
  void stableForOneThatNeverCame() {
    ana.accept(view("ana", "v2", "k2", "ana", "cy"));
    ana.accept(message("v2", "go"));
    assertViolation(ana, outcome(new Result.Stable("v2", 1)), "never had the view");
  }

  @Test
  void partialIsTrueIfItNamesWhoLacksIt() {
    bo.accept(view("bo", "v2", "k2", "bo"));
    assertThatNoException()
        .isThrownBy(() -> ana.accept(outcome(new Result.Partial("v1", 1, List.of("bo")))));
  }

  private static void assertViolation(Consumer<Event> node, Event event, String what) {
    assertThatThrownBy(() -> node.accept(event))
        .isInstanceOf(Safety.Violation.class)
        .hasMessageContaining(what);
  }

  private static Event view(String me, String view, String key, String... members) {
    return new Event.View(
        "ops", view, me, List.of(members), List.of(), List.of(), List.of(), key, null, "");
  }

  private static Event message(String view, String text) {
    return new Event.Message("ops", view, 1, "ana", new Payload(text.getBytes(UTF_8), true));
  }

  private static Event outcome(Result result) {
    return new Event.Outcome("ops", 1, result);
  }
}

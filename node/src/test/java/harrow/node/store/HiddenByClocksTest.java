package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.store.PostReader;
import harrow.testing.OpenBug;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What wrong clocks hide: the order of an emptied disk's messages, and the time switched off. */
class HiddenByClocksTest extends KeptCamp {
  @ParameterizedTest
  @ValueSource(ints = {3, HOUR_S})
  @OpenBug(id = "B1410", failsWith = "(?s)last word.*subsequence")
  void anEmptiedAuthorsOrderOutlastsASlowClock(int keepS) throws IOException {
    sendAloneUnderASlowClock(keepS);

    assertAllMeetAndHaveItsLastWordInOrder();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, HOUR_S})
  @OpenBug(id = "B1411", failsWith = "(?s)last word.*not to contain")
  void soDoesItsReplacementThroughAReboot(int keepS) throws IOException {
    sendAloneUnderASlowClock(keepS);
    ana.reboot();
    meet(List.of(ana, bo, cy), List.of());

    assertAllMeetAndHaveItsLastWordInOrder();
  }

  /** Ana has stayed up, and has seen bo's clock on both sides of its reboot. */
  @Test
  @OpenBug(id = "B435", failsWith = "the time left")
  void aWitnessShowsForHowLongAHolderWasSwitchedOff() {
    send(ana, "order");
    camp.link(ana, bo);
    camp.settle();
    bo.kill();
    skip(HOUR_S / 2);
    bo.reboot();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo);
    camp.settle();

    assertThat(held(bo)).containsExactly("order");
    assertThat(((PostReader.Message) after(bo, null).entries().getLast()).leftUs())
        .as("the time left")
        .isLessThan((HOUR_S / 2 + 60) * SECOND);
  }

  private void sendAloneUnderASlowClock(int keepS) throws IOException {
    deliver(ana, send(ana, "go", HOUR_S, "order"), bo);
    deliver(ana, send(ana, "first"), bo);
    camp.runFor(SECOND);
    empty(ana, -600 * SECOND);
    send(ana, "cancel", keepS, "order");
    send(ana, "second");
    camp.settle();
  }

  private void assertAllMeetAndHaveItsLastWordInOrder() {
    camp.link(bo, ana, cy);
    camp.settle();
    assertThat(List.of(held(ana), held(bo), told(cy)))
        .allSatisfy(words ->
            assertThat(words)
                .as("the author's last word")
                .doesNotContain("go")
                .containsSubsequence("first", "second"));
  }
}

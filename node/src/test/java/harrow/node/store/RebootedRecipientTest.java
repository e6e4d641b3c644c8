package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.store.Tokens;
import harrow.store.kept.Body;
import harrow.store.kept.LivePost;
import harrow.testing.OpenBug;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** H14: an author repeats a send from an emptied disk, to a recipient that has rebooted since. */
class RebootedRecipientTest extends KeptCamp {
  @Test
  void aRepeatIsToldOnce() throws IOException {
    assertToldOnce(0, bo);
  }

  @Test
  @OpenBug(id = "B2186", failsWith = "(?s)both copies.*\"go\", \"go\"")
  void soIsOneFromAClockThatIsDaysFast() throws IOException {
    assertToldOnce(48L * HOUR_S * SECOND, bo);
  }

  /** By its uptime, cy knows that the token has not run out. */
  @Test
  void orBesideAHolderThatHasNotRebooted() throws IOException {
    assertToldOnce(48L * HOUR_S * SECOND, bo, cy);
  }

  /** Bo was off for two days, and its clock stood still. */
  @Test
  void aTrueReuseIsToldAgainBesideSuchAHolder() {
    LivePost first = sendOnce();
    List.of(bo, cy).forEach(holder -> deliver(ana, first, holder));
    bo.kill();
    skip(48L * HOUR_S);
    bo.wallErrorUs = -48L * HOUR_S * SECOND;
    bo.reboot();
    meet(List.of(ana, bo, cy), List.of());
    var _ = sendOnce();
    camp.link(ana, bo, cy);
    camp.runFor(15 * SECOND);

    assertThat(told(bo)).containsExactly("go", "go");
  }

  private void assertToldOnce(long authorsErrorUs, Node... holders) throws IOException {
    LivePost first = sendOnce();
    for (Node holder : holders) {
      deliver(ana, first, holder);
    }
    bo.reboot();
    empty(ana, authorsErrorUs);
    var _ = sendOnce();

    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(told(bo)).as("once it has both copies").containsExactly("go");
  }

  private LivePost sendOnce() {
    Body body = new Body(new Payload("go".getBytes(UTF_8), true), HOUR_S, "", null);
    Tokens.Sent sent =
        ana.with(it -> it.kept().tokens().once("17", body, null, whole -> send(ana, it, whole)));
    return ((Tokens.First) sent).live();
  }
}

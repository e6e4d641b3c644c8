package harrow.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.store.Limits;
import harrow.store.Refusal;
import harrow.store.Tokens;
import harrow.store.kept.Body;
import harrow.store.kept.LivePost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How long a disk remembers the tokens of its sends (H14). */
class TokensTest extends KeptCamp {
  private static final int DAY_S = 24 * HOUR_S;

  @Test
  void aTokenOutlastsItsMessageByADayAndIsThenDeleted() {
    LivePost first = ((Tokens.First) once(ana, "17", "go")).live();
    var repeat = new Tokens.Repeat(first.id("ana"), first.post().sentUs());
    skip(HOUR_S + 10);
    assertThat(held(ana)).isEmpty();
    restart(ana);
    skip(DAY_S - 60);
    assertThat(once(ana, "17", "go")).isEqualTo(repeat);

    skip(120);
    assertThat(ana.storage.database.number("SELECT count(*) FROM notes WHERE kind IN (60, 61)"))
        .contains(0L);
    assertThat(once(ana, "17", "stay")).isInstanceOf(Tokens.First.class);
  }

  @Test
  void aClockThatIsSetAheadAtARebootForgetsNone() {
    once(ana, "17", "go");
    ana.wallErrorUs = Camp.YEAR_US;
    ana.reboot();
    camp.settle();

    assertThat(once(ana, "17", "go")).isInstanceOf(Tokens.Repeat.class);
  }

  @Test
  void aDamagedTokenIsRefusedRatherThanSentAgain() {
    once(ana, "17", "go");
    ana.tell(_ -> ana.storage.database.update("UPDATE notes SET sealed = x'00' WHERE kind = 60"));

    assertThatThrownBy(() -> once(ana, "17", "go"))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("damaged");
  }

  @Test
  void beyondTheBoundOnlyRepeatsAreTakenUntilSomeExpire() {
    camp.limits = new Limits(1 << 20, 1 << 20, 1 << 20, 8 * 256);
    restart(ana);
    for (int i = 0; i < 8; i++) {
      once(ana, "t" + i, "go");
      skip(HOUR_S + 10);
    }
    restart(ana);

    assertThatThrownBy(() -> once(ana, "more", "go")).hasMessageContaining("remembers 8 tokens");
    assertThat(once(ana, "t0", "go")).isInstanceOf(Tokens.Repeat.class);
    skip(DAY_S);
    assertThat(once(ana, "more", "go")).isInstanceOf(Tokens.First.class);
  }

  /** The manual says so. */
  @Test
  void anEmptiedDiskKnowsNoTokenEvenOnceItHasItsMessageBack() throws Exception {
    once(ana, "17", "go");
    camp.link(ana, bo);
    camp.settle();
    empty(ana, 0);
    camp.link(ana, bo);
    camp.settle();
    assertThat(held(ana)).containsExactly("go");

    assertThat(once(ana, "17", "go")).isInstanceOf(Tokens.First.class);
  }

  private void restart(Node node) {
    node.kill();
    node.start();
    meet(List.of(ana, bo, cy), List.of());
  }

  private static Tokens.Sent once(Node node, String token, String text) {
    Body body = new Body(new Payload(text.getBytes(UTF_8), true), HOUR_S, "", null);
    return node.with(replica ->
        replica
            .kept()
            .tokens()
            .once(token, body, null, () -> send(node, replica, text, HOUR_S, "")));
  }
}

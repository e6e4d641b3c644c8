package harrow.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.crypto.Hash;
import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.Limits;
import harrow.store.Refusal;
import harrow.store.Tokens;
import harrow.store.kept.Body;
import harrow.store.kept.Digest;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.io.IOException;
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

  @Test
  void anEmptiedDiskLearnsTheTokensOfTheMessagesThatItFetchesBack() throws IOException {
    LivePost first = sendAndLoseDisk(HOUR_S);
    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(once(ana, "17", "go"))
        .isEqualTo(new Tokens.Repeat(first.id("ana"), first.post().sentUs()));
    assertThatThrownBy(() -> once(ana, "17", "stay")).hasMessageContaining("another payload");
  }

  @Test
  void eachDeviceIsToldOneCopyOfARepeatAndNoGapForTheOther() throws IOException {
    LivePost first = sendAndLoseDisk(2 * HOUR_S);
    once(ana, "17", "go");
    camp.link(ana, cy, bo);
    camp.settle();
    restart(bo);
    assertThat(List.of(told(ana), told(bo), told(cy))).containsOnly(List.of("go"));

    acknowledge(bo, first.id("ana"));
    skip(HOUR_S + 10);
    assertThat(told(bo)).containsExactly("go");
    skip(HOUR_S);
    assertThat(unread(bo)).isEmpty();
  }

  /** It was confirmed as saved, and nobody could refuse it. */
  @Test
  void anotherPayloadUnderAForgottenTokenIsNoRepeat() throws IOException {
    sendAndLoseDisk(HOUR_S);
    once(ana, "17", "stay");
    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(told(bo)).containsExactly("go", "stay");
  }

  @Test
  void aNoteThatHasOutlivedItsTokenHidesNoNewUseOfIt() {
    deliver(ana, ((Tokens.First) once(ana, "17", "go")).live(), bo);
    bo.tell(_ -> bo.storage.database.update("DELETE FROM notes WHERE kind = 63"));
    skip(HOUR_S + DAY_S + 120);
    deliver(ana, ((Tokens.First) once(ana, "17", "go")).live(), bo);
    camp.link(ana, bo, cy);
    skip(10);

    assertThat(held(bo)).containsExactly("go");
  }

  /** B2080: after a lost disk, its repeat would be told again as a replacement. */
  @Test
  void aKeyedSendIsRefusedAndLeavesItsTokenUnused() {
    assertThatThrownBy(() -> once(ana, "17", "go", "convoy", HOUR_S))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("both once and key");
    assertThat(held(ana)).isEmpty();
    assertThat(once(ana, "17", "stay")).isInstanceOf(Tokens.First.class);
  }

  /** These bytes are what a disk has from before messages bore their tokens. */
  @Test
  void anEarlierNoteIsStillRead() {
    Writer content = new Writer(16).text("17").text("").number(1).blob("go".getBytes(UTF_8));
    Writer note = new Writer(48);
    Digest.read(new Reader(Hash.of("harrow token's message", content.toBytes()))).write(note);
    long id = new Reader(Hash.of("harrow token", "17".getBytes(UTF_8))).id();
    ana.tell(
        _ -> ana.storage.of(Camp.GROUP).putNote(60, id, note.id(5).number(1).number(9).toBytes()));

    assertThat(once(ana, "17", "go")).isEqualTo(new Tokens.Repeat(new MessageId("ana", 5, 1), 9));
  }

  /** Only bo has the message. */
  private LivePost sendAndLoseDisk(int keepS) throws IOException {
    LivePost first = ((Tokens.First) once(ana, "17", "go", "", keepS)).live();
    camp.link(ana, bo);
    camp.settle();
    empty(ana, 0);
    return first;
  }

  private void restart(Node node) {
    node.kill();
    node.start();
    meet(List.of(ana, bo, cy), List.of());
  }

  private static Tokens.Sent once(Node node, String token, String text) {
    return once(node, token, text, "", HOUR_S);
  }

  private static Tokens.Sent once(Node node, String token, String text, String key, int keepS) {
    Body body = new Body(new Payload(text.getBytes(UTF_8), true), keepS, key, null);
    return node.with(replica ->
        replica.kept().tokens().once(token, body, null, whole -> send(node, replica, whole)));
  }
}

package harrow.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.crypto.Hash;
import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.Limits;
import harrow.store.PostWriter;
import harrow.store.Refusal;
import harrow.store.Tokens;
import harrow.store.kept.Body;
import harrow.store.kept.Digest;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** How long a disk remembers the tokens of its sends (H14). */
class TokensTest extends KeptCamp {
  private static final int DAY_S = 24 * HOUR_S;

  @Test
  void aTokenOutlastsItsMessageByADayAndIsThenDeleted() {
    LivePost first = ((Tokens.First) once(ana, "17", "go")).live();
    var repeat = new Tokens.Repeat(first.id("ana"), first.post().sentUs(), false, false);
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
        .isEqualTo(new Tokens.Repeat(first.id("ana"), first.post().sentUs(), false, false));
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

    assertThat(once(ana, "17", "go"))
        .isEqualTo(new Tokens.Repeat(new MessageId("ana", 5, 1), 9, true, false));
  }

  /** B2185. */
  @Test
  void aFileThatIsRepeatedIsToldOnceThoughTheFilesComeAfterBothMessages() throws IOException {
    onceWithFile(ana, 100_000);
    camp.link(ana, bo);
    camp.settle();
    empty(ana, 0);
    onceWithFile(ana, 100_000);

    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(List.of(told(ana), told(bo), told(cy))).containsOnly(List.of("map"));
  }

  /** B2185. */
  @Test
  void itsPartsServeAFirstMessageWhoseOwnWereLostWithTheDisk() throws IOException {
    LivePost first = ((Tokens.First) onceWithFile(ana, 100_000)).live();
    deliver(ana, first, bo);
    empty(ana, 0);
    onceWithFile(ana, 100_000);

    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(told(bo)).containsExactly("map");
    assertThat(bo.with(it -> it.kept().reader().file(first.id("ana"), 0)).heldBytes())
        .isEqualTo(100_000);
    skip(HOUR_S + 10);
    assertThat(unread(bo)).as("a gap for the file").isEmpty();
  }

  /** B2185: such a copy must not be answered as one that sends nothing. */
  @Test
  void aCopyThatIsForANewcomerTooIsKnownToReachFurther() {
    meet(List.of(ana, bo), List.of());
    once(ana, "17", "go");
    Tokens.Repeat repeat = (Tokens.Repeat) once(ana, "17", "go");
    MessageId same = send(ana, "go").id("ana");
    meet(List.of(ana, bo, cy), List.of());
    MessageId wider = send(ana, "go").id("ana");

    assertThat(List.of(same, wider))
        .map(copy -> ana.with(it -> it.kept().tokens().reachesFurther(copy, repeat)))
        .containsExactly(false, true);
  }

  /** B2185. */
  @Test
  void aCopyThatWouldEndBeforeTheFirstSuppliesNothing() {
    once(ana, "17", "go");
    Tokens.Repeat repeat = (Tokens.Repeat) once(ana, "17", "go");
    Body brief = new Body(new Payload("go".getBytes(UTF_8), true), 25, "", null);

    assertThatThrownBy(() ->
            ana.with(it -> {
              it.kept().tokens().requireOutlasts(repeat, brief);
              return true;
            }))
        .hasMessageContaining("at least 3");
  }

  /** B2185. */
  @Test
  void aRepeatNeedsNoRoomForItsFile() {
    camp.limits = new Limits(1 << 20, 1 << 20, 1 << 20, 1 << 20);
    restart(ana);
    onceWithFile(ana, 700_000);

    assertThat(onceWithFile(ana, 700_000)).isInstanceOf(Tokens.Repeat.class);
    assertThatThrownBy(() -> onceWithFile(ana, "new", 700_000)).hasMessageContaining("1 MiB");
  }

  /** B2186. */
  @Test
  void aRepeatFromAClockThatIsDaysFastIsToldOnce() throws IOException {
    deliver(ana, ((Tokens.First) once(ana, "17", "go")).live(), bo);
    empty(ana, 2 * DAY_S * 1_000_000L);
    once(ana, "17", "go");

    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(told(bo)).containsExactly("go");
  }

  /** B2219. */
  @Test
  void aRecipientWhoseUptimeStoodStillIsToldNextWeeksOrder() throws IOException {
    deliver(ana, ((Tokens.First) once(ana, "monday", "go")).live(), bo);
    bo.wallErrorUs = 8 * DAY_S * 1_000_000L;
    empty(ana, bo.wallErrorUs);
    once(ana, "monday", "go");

    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(told(bo)).containsExactly("go", "go");
  }

  /** B2187. */
  @Test
  void aTokenThatTheClockSaysHasRunOutIsMarkedOnlyIfThatCannotBeRefuted() {
    once(ana, "17", "go");
    ana.wallErrorUs = 7 * DAY_S * 1_000_000L;
    restart(ana);
    assertThat(((Tokens.Repeat) once(ana, "17", "go")).mayHaveLapsed()).isFalse();

    ana.reboot();
    assertThat(((Tokens.Repeat) once(ana, "17", "go")).mayHaveLapsed()).isTrue();

    ana.wallErrorUs = 0;
    assertThat(((Tokens.Repeat) once(ana, "17", "go")).mayHaveLapsed()).isFalse();
  }

  /** B2188. */
  @Test
  void aRepeatOfAMessageForNobodySaysSoAfterItHasExpiredToo() {
    meet(List.of(ana), List.of());
    once(ana, "17", "go");
    skip(HOUR_S + 10);

    assertThat(((Tokens.Repeat) once(ana, "17", "go")).isForNobody()).isTrue();
  }

  private static Tokens.Sent onceWithFile(Node node, int bytes) {
    return onceWithFile(node, "17", bytes);
  }

  private static Tokens.Sent onceWithFile(Node node, String token, int bytes) {
    Body body = new Body(new Payload("map".getBytes(UTF_8), true), HOUR_S, "", null);
    var upload = new PostWriter.Upload(1, "map");
    var file = new PostWriter.Manifest(upload, "map", bytes, new byte[32]);
    return node.with(replica -> {
      PostWriter writer = replica.kept().writer();
      for (int offset = 0; offset < bytes; offset += 50_000) {
        writer.upload(upload, offset, new byte[50_000], HOUR_S);
      }
      Function<Body, LivePost> store =
          whole -> {
            LivePost live = writer.send(whole, Priority.NORMAL, file);
            replica.kept().live().onOutcome(live.id(node.identity.name()));
            replica.announce();
            return live;
          };
      Tokens.Sent sent = replica.kept().tokens().once(token, body, file, store);
      writer.abandon(upload::equals);
      return sent;
    });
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

package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.store.Authors;
import harrow.store.Held;
import harrow.store.RecordKind;
import harrow.store.Replica;
import harrow.store.SignedRecord;
import harrow.testing.OpenBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X16: a later member is not given what was replaced, and a revocation still uncovers it. */
class WithheldValuesTest {
  private static final int KEYS = 60;
  private static final int SECRETS = 400;

  @AutoClose private Camp camp;
  private Node hq;
  private Node radio;

  @BeforeEach
  void pitch(@TempDir Path directory) {
    camp = new Camp(directory, 1);
    hq = camp.node("hq");
    radio = camp.node("radio");
    camp.link(hq, radio);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterMemberIsNotGivenWhatAnotherDeviceHasReplaced(boolean clears) {
    hq.putMany("door", KEYS, "the secret");
    camp.settle();
    for (int i = 0; i < KEYS; i++) {
      radio.put(clears ? Camp.clearing("door" + i) : Camp.draft("door" + i, "ask"));
    }
    camp.settle();

    Node later = arrive("later", hq);
    Node last = camp.node("last");
    StringBuilder heard = new StringBuilder();
    later.tap = last.tap = piece -> heard.append(new String(piece, ISO_8859_1));
    camp.link(hq, later, last);
    camp.runFor(20 * SECOND);

    assertThat(heard).contains("door7").doesNotContain("secret");
    for (Node node : List.of(later, last)) {
      assertThat(node.values()).isEqualTo(hq.values());
      assertThat(fingerprintAt(node)).isEqualTo(fingerprintAt(hq));
      assertThat(node.page().values())
          .hasSize(KEYS)
          .allMatch(value -> value.conflicts().isEmpty() && !value.record().lacksPayload());
    }
    assertQuiet();
  }

  /** It may hear of the revocation before or after the member that has the payload. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRevocationUncoversItThroughOtherLaterMembers(boolean hqHearsFirst) {
    overwrite();
    Node later = arrive("later", hq);
    Node last = camp.node("last");
    camp.link(hq, later, last);
    camp.settle();
    radio.kill();

    for (Node node : hqHearsFirst ? List.of(hq, later, last) : List.of(last, later, hq)) {
      revokeAt(node);
    }

    assertThat(new Mirror(last).read().conflicts("road")).containsExactly("hq: open");
    assertThat(textOf(valueAt(last))).isEqualTo("open");
    assertQuiet();
  }

  @Test
  void untilAnEarlierMemberIsInReachItIsToldAsUnknown() {
    overwrite();
    Node later = arrive("later", hq);
    camp.link(hq, later);
    camp.settle();
    camp.cut(hq, later);
    revokeAt(later);
    later.reboot();
    revokeAt(later);
    Node last = camp.node("last");
    camp.link(later, last);
    camp.settle();

    for (Node node : List.of(later, last)) {
      assertThat(valueAt(node).record().lacksPayload()).isTrue();
      assertThat(valueAt(node).record().draft().clear()).isTrue();
      assertThat(textOf(valueAt(node))).isEmpty();
      assertThat(valueAt(node).conflicts()).isEmpty();
    }
    assertQuiet();

    radio.kill();
    revokeAt(hq);
    camp.link(hq, last);
    camp.settle();
    assertThat(valueAt(later).record().lacksPayload()).isFalse();
    assertThat(textOf(valueAt(later))).isEqualTo("open");
  }

  /** No higher stamp comes with the payload, so the watcher must be told to forget the clearing. */
  @Test
  void aWatcherIsToldAgainOnceThePayloadHasCome() {
    overwrite();
    Node later = arrive("later", hq);
    camp.link(hq, later);
    camp.settle();
    camp.cut(hq, later);
    revokeAt(later);
    long cursor = later.page().cursor();
    radio.kill();
    camp.link(hq, later);
    revokeAt(hq);

    List<Replica.Value> told = later.with(replica -> replica.read(cursor, Long.MAX_VALUE)).values();
    assertThat(told).anyMatch(Replica.Value::dropped);
    assertThat(textOf(told.getLast())).isEqualTo("open");
  }

  @Test
  void aMemberThatWasOnlyAwayIsGivenItAndCanUncoverItAlone() {
    Node away = arrive("away", hq);
    camp.runFor(SECOND);
    overwrite();
    camp.link(hq, away);
    camp.settle();
    camp.cut(hq, away);

    revokeAt(away);

    assertThat(textOf(valueAt(away))).isEqualTo("open");
  }

  @Test
  void aValueWithoutItsPayloadIsNoLiveMessage() {
    overwrite();
    Node later = arrive("later", hq);
    camp.link(hq, later);
    camp.settle();

    assertThat(heldAt(later))
        .map(Held::record)
        .filteredOn(SignedRecord::lacksPayload)
        .singleElement()
        .matches(record -> !Authors.hasSigned(hq.identity.credential(), Camp.GROUP, record));
  }

  /** B2550: its author has lost its disk, and was given it back without the payload. */
  @Test
  void aRepeatOfItsPutIsWholeAllTheSame() throws IOException {
    SignedRecord first = hq.put("road", "open").record();
    camp.settle();
    radio.hasKnown("hq", 0);
    radio.put("road", "mined");
    camp.settle();
    hq.kill();
    Files.move(hq.home, hq.home.resolveSibling("lost"));
    hq.reboot();
    camp.link(hq, radio);
    camp.settle();
    assertThat(heldAt(hq)).anyMatch(held -> held.record().lacksPayload());

    SignedRecord again =
        hq.with(replica -> replica.repeat(Camp.draft("road", "open"), 0, first.stamp())).record();

    assertThat(again.draft().payload().bytes()).asString(UTF_8).isEqualTo("open");
    assertThat(again.encode()).isEqualTo(first.encode());
  }

  @Test
  void anEarlierMemberThatHasCaughtUpDoesNotPassItOn() {
    Node away = missAClearing(false);
    camp.link(hq, away);
    camp.runFor(60 * SECOND);
    assertNoLeak(away, arrive("later", away));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatIsStillCatchingUp(boolean hadTheSecrets) {
    Node away = missAClearing(hadTheSecrets);
    Node later = arrive("later", away);
    camp.nextView();
    camp.link(hq, away);
    assertNoLeak(away, later);
  }

  @Test
  void howeverSlowlyItCatchesUp() {
    Node away = missAClearing(true);
    Node later = arrive("later", away);
    // For a while nothing gets through from hq.
    long mendedUs = camp.nowUs + 15 * SECOND;
    hq.tamper = piece -> camp.nowUs < mendedUs ? new byte[0] : piece;
    camp.nextView();
    camp.link(hq, away);
    assertNoLeak(away, later);
  }

  @Test
  void norOneThatCatchesUpThroughAnother() {
    Node beside = arrive("beside", hq);
    Node away = missAClearing(true);
    camp.link(away, beside);
    camp.nextView(List.of(away, beside));
    camp.runFor(30 * SECOND);
    Node later = arrive("later", beside);
    long mendedUs = camp.nowUs + 40 * SECOND;
    hq.tamper = piece -> camp.nowUs < mendedUs ? new byte[0] : piece;
    camp.nextView();
    camp.link(hq, away);
    assertNoLeak(beside, later);
  }

  @Test
  void aMemberThatGivesNothingKeepsValuesFromANewcomerForThreeMinutes() {
    Node away = missAClearing(true);
    Node later = arrive("later", away);
    hq.tamper = _ -> new byte[0];
    camp.nextView();
    camp.link(hq, away, later);

    camp.runFor(170 * SECOND);
    assertThat(later.values()).isEmpty();
    camp.runFor(30 * SECOND);
    assertThat(later.values()).hasSize(SECRETS);
  }

  @Test
  void butNotOneThatHasStayedSinceItGaveAll() {
    radio.put("road", "open");
    camp.nextView();
    camp.settle();
    radio.tamper = _ -> new byte[0];
    Node later = arrive("later", hq);
    camp.nextView();
    camp.link(hq, later);

    camp.runFor(5 * SECOND);
    assertThat(later.values()).containsEntry("road", "open");
  }

  @Test
  void norOneThatMeetsBothAtOnceWithoutANewView() {
    Node away = missAClearing(false);
    camp.link(hq, away);
    assertNoLeak(away, arrive("later", away));
  }

  @Test
  void norOneThatMetTheNewcomerFirst() {
    Node away = missAClearing(false);
    Node later = arrive("later", away);
    camp.link(away, later);
    camp.runFor(20 * SECOND);
    camp.link(hq, away);
    assertNoLeak(away, later);
  }

  /** All three are in the newcomer's first view, and it is the only way between the other two. */
  @Test
  @OpenBug(id = "B2551", failsWith = "pieces with a secret")
  void norOneThatCatchesUpThroughTheNewcomer() {
    Node away = missAClearing(true);
    Node later = arrive("later", away);
    hq.hasKnown("later", 0);
    camp.nextView();
    camp.link(hq, later);
    assertNoLeak(away, later);
  }

  /** Returns an earlier member that was away while all the secrets were cleared. */
  private Node missAClearing(boolean hadTheSecrets) {
    Node away = arrive("away", hq);
    camp.runFor(SECOND);
    hq.putMany("door", SECRETS, "the secret" + " ".repeat(2000));
    if (hadTheSecrets) {
      camp.link(hq, away);
    }
    camp.runFor(30 * SECOND);
    camp.cut(hq, away);
    for (int i = 0; i < SECRETS; i++) {
      radio.put(Camp.clearing("door" + i));
    }
    camp.runFor(30 * SECOND);
    assertThat(hq.values()).isEmpty();
    camp.stepUs = SECOND / 4;
    return away;
  }

  private void assertNoLeak(Node away, Node later) {
    List<String> heard = new ArrayList<>();
    later.tap = piece -> heard.add(new String(piece, ISO_8859_1));
    camp.link(away, later);
    camp.runFor(120 * SECOND);

    assertThat(fingerprintAt(later)).isEqualTo(fingerprintAt(hq));
    assertThat(heard.stream().filter(piece -> piece.contains("secret")).count())
        .as("pieces with a secret")
        .isZero();
    assertThat(heldAt(away)).hasSize(2 * SECRETS).noneMatch(held -> held.record().lacksPayload());
  }

  private void overwrite() {
    hq.put("road", "open");
    camp.settle();
    radio.put("road", "mined");
    camp.settle();
  }

  /** A new device, which that member knows to belong from now on. */
  private Node arrive(String name, Node member) {
    member.hasKnown(name, 0);
    return camp.node(name);
  }

  private void revokeAt(Node node) {
    node.replicas.transact(
        () -> node.replicas.revoke(Map.of("radio", radio.identity.credential().generation())));
    camp.settle();
  }

  private void assertQuiet() {
    camp.takeTraffic();
    camp.settle();
    assertThat(camp.takeTraffic()).isZero();
  }

  private static long fingerprintAt(Node node) {
    return node.with(_ -> node.storage.of(Camp.GROUP).fingerprint(RecordKind.VALUE.range()));
  }

  private static List<Held> heldAt(Node node) {
    List<Held> all = new ArrayList<>();
    node.tell(_ ->
        node.storage
            .of(Camp.GROUP)
            .scan(RecordKind.VALUE.range(), _ -> true, (_, held) -> all.add(held)));
    return all;
  }

  private static Replica.Value valueAt(Node node) {
    return node.page().values().getLast();
  }

  private static String textOf(Replica.Value value) {
    return new String(value.record().draft().payload().bytes(), UTF_8);
  }
}

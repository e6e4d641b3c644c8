package harrow.node.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Credential;
import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.PostReader;
import harrow.store.PostWriter;
import harrow.store.Receipts;
import harrow.store.RecentlyLive;
import harrow.store.Replica;
import harrow.store.kept.Attachment;
import harrow.store.kept.Body;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Kept messages reach those who belonged, once and in order, and nobody else. */
class KeptExchangeTest extends KeptCamp {
  @Test
  void aVehicleCarriesThemAcrossOnceTheirAuthorIsGone() {
    List<String> orders = sendMany(ana, "order ", 1500);
    camp.link(ana, bo);
    camp.settle();
    ana.kill();
    bo.reboot();
    meet(List.of(ana, bo, cy), List.of());
    camp.loss = 0.01;
    camp.link(bo, cy);
    camp.runFor(900 * SECOND);

    assertThat(told(cy)).isEqualTo(orders);
    assertThat(unread(cy)).isEqualTo(orders);
  }

  @Test
  void aThousandShortMessagesShareTheirSignaturesAndCrossOnce() {
    sendMany(ana, "order ", 1000);
    camp.link(ana, bo);
    camp.settle();
    camp.takeTraffic();
    camp.link(ana, cy, bo);
    camp.settle();

    assertThat(told(cy)).hasSize(1000);
    assertThat(cy.bytesIn).isBetween(200_000L, 240_000L);
  }

  @Test
  void aShortMessageCostsUnderSixteenBytesBesidesItsPayload() {
    List<String> orders = sendMany(ana, "order ", 1000);
    camp.link(ana, bo);
    camp.settle();

    assertThat(told(bo)).isEqualTo(orders);
    assertThat(camp.takeTraffic()).isLessThan(1000 * 216);
  }

  @Test
  void comparingCostsInProportionToWhatDiffers() {
    for (int run = 0; run < 200; run++) {
      ana.reboot();
      meet(List.of(ana, bo, cy), List.of());
      sendMany(ana, run + " ", 20);
    }
    camp.link(ana, bo, cy);
    camp.runFor(30 * SECOND);
    camp.cut(bo, cy);
    send(ana, "new");
    camp.settle();
    ana.kill();
    camp.takeTraffic();
    camp.link(bo, cy);
    camp.settle();

    assertThat(told(cy)).hasSize(4001).isEqualTo(held(bo));
    assertThat(camp.takeTraffic()).isLessThan(2000);
  }

  @Test
  void aLiveMessageWaitsInTheLogForEarlierOnesAndIsNotToldAgain() {
    camp.link(ana, bo);
    send(ana, "advance");
    deliver(ana, send(ana, "halt"), bo);
    assertThat(told(bo)).isEmpty();
    assertThat(held(bo)).containsExactly("halt");
    camp.settle();

    assertThat(told(bo)).containsExactly("advance", "halt");
    assertThat(unread(bo)).containsExactly("advance");
  }

  @Test
  void theExchangeDoesNotOvertakeALiveMessage() {
    LivePost order = send(ana, "advance");
    bo.tell(replica ->
        replica
            .kept()
            .live()
            .onLive(ana.identity.credential(), order, new RecentlyLive.Place(7, 1), 0));
    camp.link(bo, cy);
    camp.settle();
    assertThat(held(cy)).isEmpty();

    bo.tell(Replica::onView);
    camp.nextView();
    camp.settle();
    assertThat(unread(cy)).containsExactly("advance");
  }

  @Test
  void norThroughAMemberWhoseDiskHadMissedItsLiveCopy() {
    LivePost order = send(ana, "advance");
    var place = place(1);
    ana.tell(replica -> replica.kept().live().onLive(ana.identity.credential(), order, place, 0));
    bo.tell(replica -> replica.kept().live().onMissed(place));
    camp.link(ana, bo);
    camp.settle();
    assertThat(held(bo)).containsExactly("advance");

    camp.link(bo, cy);
    camp.runFor(3 * SECOND);
    assertThat(held(cy)).as("before cy has delivered it").isEmpty();

    cy.tell(replica -> replica.kept().live().onMissed(place));
    camp.runFor(SECOND / 2);
    assertThat(held(cy)).containsExactly("advance");
  }

  @Test
  void norThroughOneThatHasForgottenItsDelivery() {
    LivePost order = send(ana, "advance");
    Credential author = ana.identity.credential();
    bo.tell(replica -> replica.kept().live().onLive(author, order, place(1), 0));
    LivePost next = send(ana, "halt");
    bo.tell(replica ->
        IntStream.range(2, 20_000)
            .forEach(seq -> replica.kept().live().onLive(author, next, place(seq), 0)));

    camp.link(bo, cy);
    camp.runFor(3 * SECOND);
    assertThat(held(cy)).as("before cy has delivered it").isEmpty();

    cy.tell(replica -> replica.kept().live().onMissed(place(1)));
    cy.tell(Replica::onView);
    camp.runFor(SECOND / 2);
    assertThat(held(cy)).as("once its view has ended").contains("advance");
  }

  private static RecentlyLive.Place place(long seq) {
    return new RecentlyLive.Place(7, seq);
  }

  @Test
  void itWaitsForAMemberOfTheViewThatNoNeighbourHasHeardFromYet() {
    send(ana, "advance");
    deliver(ana, send(ana, "halt"), cy);
    camp.link(bo, cy);
    camp.settle();
    assertThat(told(cy)).isEmpty();

    camp.link(ana, bo);
    camp.settle();
    assertThat(told(cy)).containsExactly("advance", "halt");
  }

  @Test
  void aMessageThatNoHolderHasDoesNotHoldBackTheNext() {
    send(ana, "advance");
    deliver(ana, send(ana, "halt"), bo);
    ana.kill();
    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();

    assertThat(told(cy)).containsExactly("out_of_reach [ana]", "halt");
  }

  @Test
  void aNewcomerGetsNothingEarlierAndCutsNobodyOff() {
    send(ana, "before");
    Node newcomer = camp.node("dee");
    meet(List.of(ana, bo, cy, newcomer), List.of());
    send(ana, "after");
    StringBuilder seen = tap(newcomer);
    camp.link(bo, ana, newcomer, cy);
    camp.settle();

    assertThat(told(newcomer)).containsExactly("after");
    assertThat(seen).contains("after").doesNotContain("before");
    assertThat(told(cy)).containsExactly("before", "after");
  }

  @Test
  void aDeviceThatHasLeftGetsNothingAndIsNoLongerOwed() {
    MessageId id = send(ana, "secret").id("ana");
    meet(List.of(ana, bo), List.of(cy));
    StringBuilder seen = tap(cy);
    camp.link(cy, ana, bo);
    camp.settle();

    assertThat(seen).isNotEmpty().doesNotContain("secret");
    assertThat(tally(ana, id))
        .isEqualTo(new Receipts.Tally(List.of("ana", "bo"), List.of(), Map.of()));
  }

  @Test
  void aRevokedDeviceGetsNothingAndItsMessagesGoNoFurther() {
    send(cy, "backdated");
    camp.link(cy, ana);
    camp.settle();
    camp.cut(cy, ana);
    send(ana, "secret");
    ana.replicas.transact(
        () -> ana.replicas.revoke(Map.of("cy", cy.identity.credential().generation())));
    StringBuilder seen = tap(cy);
    camp.link(cy, ana, bo);
    camp.settle();

    assertThat(seen).isNotEmpty().doesNotContain("secret");
    assertThat(told(bo)).containsExactlyInAnyOrder("secret", "out_of_reach [cy]");
    bo.replicas.transact(
        () -> bo.replicas.revoke(Map.of("cy", cy.identity.credential().generation())));
    camp.settle();
    assertThat(unread(bo)).containsExactlyInAnyOrder("secret", "revoked [cy]");
    assertThat(after(ana, null).entries())
        .map(entry -> ((PostReader.Message) entry).proved())
        .containsExactly(false, true);
  }

  @Test
  void aHolderThatAltersAnyMessageOfARunIsNotBelieved() {
    List<String> orders = sendMany(ana, "go north ", 5);
    camp.link(ana, bo);
    camp.settle();
    bo.tamper = piece -> latin(piece).replace("north 2", "south 2").getBytes(ISO_8859_1);
    camp.link(bo, cy);
    camp.settle();
    assertThat(held(cy)).isEmpty();

    camp.cut(bo, cy);

    camp.link(ana, cy);
    camp.settle();
    assertThat(told(cy)).isEqualTo(orders);
  }

  @Test
  void whatOneHolderWithholdsComesFromTheNext() {
    deliver(ana, send(ana, "one"), bo);
    send(ana, "two");
    deliver(ana, send(ana, "three"), bo);
    ana.kill();
    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();
    skip(60);
    camp.cut(bo, cy);
    ana.start();
    meet(List.of(ana, bo, cy), List.of());
    assertThat(told(cy)).containsExactly("one", "out_of_reach [ana]", "three");
    camp.link(ana, cy);
    camp.settle();

    assertThat(told(cy)).containsExactly("one", "out_of_reach [ana]", "three", "two");
    assertThat(held(cy)).containsExactly("one", "two", "three");
  }

  @Test
  void soItDoesIfItsAuthorIsInTheViewAndOutOfReach() {
    deliver(ana, send(ana, "one"), bo);
    send(ana, "two");
    deliver(ana, send(ana, "three"), bo);
    camp.link(bo, cy);
    camp.settle();
    skip(60);
    camp.cut(bo, cy);
    assertThat(told(cy)).as("while its author may yet answer").containsExactly("one");
    assertThat(held(cy)).containsExactly("one", "three");
    camp.link(ana, cy);
    camp.settle();

    assertThat(told(cy)).containsExactly("one", "two", "three");
    assertThat(held(cy)).containsExactly("one", "two", "three");
  }

  @Test
  void andTheWaitForSuchAnAuthorEndsWithTheView() {
    deliver(ana, send(ana, "one"), bo);
    send(ana, "two");
    deliver(ana, send(ana, "three"), bo);
    camp.link(bo, cy);
    skip(60);
    ana.kill();
    meet(List.of(bo, cy), List.of());
    camp.settle();

    assertThat(told(cy)).containsExactly("one", "out_of_reach [ana]", "three");
  }

  @Test
  void aReplayIsNotTakenEvenAfterTheExpiry() {
    LivePost order = send(ana, "evacuate");
    deliver(ana, order, bo);
    deliver(ana, order, bo);
    assertThat(told(bo)).containsExactly("evacuate");
    skip(HOUR_S);
    bo.reboot();
    deliver(ana, order, bo);

    assertThat(held(bo)).isEmpty();
  }

  @Test
  void aKeyKeepsOnlyItsAuthorsLatest() {
    LivePost first = send(ana, "at the ford", HOUR_S, "position");
    send(ana, "fuel low", HOUR_S, "fuel");
    ana.reboot();
    meet(List.of(ana, bo, cy), List.of());
    send(ana, "at the pass", HOUR_S, "position");
    send(bo, "at camp", HOUR_S, "position");
    camp.link(ana, bo, cy);
    camp.settle();
    deliver(ana, first, cy);

    assertThat(told(cy)).containsExactlyInAnyOrder("fuel low", "at the pass", "at camp");
  }

  @Test
  void receiptsNameWhoHasItAndOutlastARestart() {
    MessageId id = send(ana, "order").id("ana");
    camp.link(ana, bo);
    assertThat(tally(ana, id).waiting()).containsExactly("bo", "cy");
    camp.settle();
    assertThat(tally(ana, id).waiting()).containsExactly("cy");
    camp.link(bo, cy);
    camp.nextView();
    camp.settle();
    ana.reboot();

    assertThat(tally(ana, id).stored()).containsExactly("ana", "bo", "cy");
  }

  @Test
  void oneDeviceCannotSignForAnother() {
    MessageId id = send(ana, "order").id("ana");
    bo.tamper = piece -> latin(piece).replace("\2bo", "\2cy").getBytes(ISO_8859_1);
    camp.link(ana, bo);
    tally(ana, id);
    camp.settle();

    assertThat(told(bo)).containsExactly("order");
    assertThat(tally(ana, id).stored()).containsExactly("ana");
  }

  @Test
  void aFileIsForThoseWhoBelongWhenItIsSent() {
    byte[] map = new byte[40_000];
    camp.random.nextBytes(map);
    PostWriter.Upload upload = new PostWriter.Upload(1, "u");
    meet(List.of(ana, bo), List.of(cy));
    ana.tell(replica -> replica.kept().writer().upload(upload, 0, map, HOUR_S));
    meet(List.of(ana, cy), List.of(bo));
    Body caption = new Body(new Payload(new byte[0], true), HOUR_S, "", null);
    var manifest = new PostWriter.Manifest(upload, "map", map.length, new byte[32]);
    MessageId id =
        ana.with(replica -> replica.kept().writer().send(caption, Priority.NORMAL, manifest))
            .id("ana");
    ana.tell(replica -> replica.kept().live().onOutcome(id));
    camp.link(bo, ana, cy);
    camp.settle();

    assertThat(held(bo)).isEmpty();
    assertThat(cy.with(replica -> replica.kept().reader().file(id, 0)).bytes()).isEqualTo(map);
  }

  @Test
  void aFileResumesFromAnotherHolderAfterACut() {
    byte[] map = new byte[3_000_000];
    camp.random.nextBytes(map);
    PostWriter.Upload upload = new PostWriter.Upload(1, "u");
    camp.link(ana, bo);
    ana.tell(replica -> replica.kept().writer().upload(upload, 0, map, HOUR_S));
    ana.tell(Replica::announce);
    camp.settle();
    assertThat(bo.bytesIn).isLessThan(1000);
    MessageId id =
        ana.with(replica ->
                replica
                    .kept()
                    .writer()
                    .send(
                        new Body(new Payload(new byte[0], true), HOUR_S, "", null),
                        Priority.NORMAL,
                        new PostWriter.Manifest(upload, "map", map.length, new byte[32])))
            .id("ana");
    ana.tell(replica -> replica.kept().live().onOutcome(id));
    camp.settle();
    camp.link(ana, cy);
    for (long endUs = camp.nowUs + 1300 * MS; camp.nowUs < endUs && cy.bytesIn < map.length / 2; ) {
      camp.runFor(camp.stepUs);
    }
    camp.cut(ana, cy);
    assertThat(cy.with(replica -> replica.kept().reader().file(id, 0)).heldBytes())
        .isBetween(500_000L, 2_500_000L);
    camp.link(bo, cy);
    camp.settle();

    ByteArrayOutputStream copy = new ByteArrayOutputStream();
    for (long part = 0; part * Attachment.PART_BYTES < map.length; part += 3) {
      long from = part;
      copy.writeBytes(cy.with(replica -> replica.kept().reader().file(id, from)).bytes());
    }
    assertThat(Arrays.mismatch(copy.toByteArray(), map)).isEqualTo(-1);
    assertThat(cy.bytesIn).isLessThan(3_300_000);
  }

  private static StringBuilder tap(Node node) {
    StringBuilder seen = new StringBuilder();
    node.tap = piece -> seen.append(latin(piece));
    return seen;
  }

  private static String latin(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}

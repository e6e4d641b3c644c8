package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.PostReader;
import harrow.store.PostWriter;
import harrow.store.kept.Body;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How old a kept message is said to be, and who is told of its expiry (H9). */
class ExpiryTest extends KeptCamp {

  @Test
  void aFastClockAloneAgesNothing() {
    send(ana, "order");
    ana.reboot();
    meet(List.of(ana, bo, cy), List.of());
    bo.wallErrorUs = Camp.YEAR_US;
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(List.of(leftUs(ana), leftUs(bo))).allMatch(us -> us > (HOUR_S - 10) * SECOND);
  }

  @Test
  void aClockThatIsSetRightAtARebootAgesNothing() {
    ana.wallErrorUs = -2L * HOUR_S * SECOND;
    ana.reboot();
    meet(List.of(ana, bo, cy), List.of());
    send(ana, "order");
    ana.wallErrorUs = 0;
    ana.reboot();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(List.of(leftUs(ana), leftUs(bo))).allMatch(us -> us > (HOUR_S - 10) * SECOND);
  }

  @Test
  void timeSwitchedOffCountsOnceAMemberHasSeenTheMessageExpire() {
    send(ana, "lasting", 48 * HOUR_S, "");
    sendMany(ana, "order", 600);
    send(ana, "brief", 20, "");
    camp.link(ana, bo);
    camp.settle();
    skip(20);
    switchOffForADay(bo);
    camp.link(ana, bo);
    camp.settle();
    assertThat(held(bo)).containsExactly("lasting");

    camp.link(bo, cy);
    camp.settle();
    assertThat(told(cy)).containsExactlyInAnyOrder("lasting", "gap [ana]");
  }

  @Test
  void aDeviceThatHasOnlyHeardOfTheExpiryTakesNoStaleCopyAndTellsItsHolder() {
    deliver(ana, send(ana, "order"), bo);
    switchOffForADay(bo);
    camp.link(ana, cy);
    camp.settle();
    ana.kill();
    cy.reboot();
    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    for (int step = 0; step < 100; step++) {
      camp.runFor(camp.stepUs);
      assertThat(held(cy)).isEmpty();
    }
    assertThat(held(bo)).isEmpty();
  }

  @Test
  void aClockThatIsSetOnlyAfterTheMeetingCountsToo() {
    deliver(ana, send(ana, "order"), bo);
    bo.wallErrorUs = -24L * HOUR_S * SECOND;
    switchOffForADay(bo);
    camp.link(ana, bo);
    camp.settle();
    assertThat(held(bo)).as("on a member's word alone").containsExactly("order");
    bo.wallErrorUs = 0;
    skip(600);
    assertThat(held(bo)).isEmpty();
  }

  @Test
  void aClockThatIsSetRightAgesNothingThatOnlyPrecedesAnExpiredMessage() {
    deliver(ana, send(ana, "order"), bo);
    deliver(ana, send(ana, "brief", 5, ""), bo);
    bo.kill();
    skip(10);
    bo.wallErrorUs = Camp.YEAR_US;
    bo.reboot();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(List.of(held(bo), held(cy))).containsOnly(List.of("order"));
  }

  private void switchOffForADay(Node node) {
    node.kill();
    skip(24 * HOUR_S);
    node.reboot();
    meet(List.of(ana, bo, cy), List.of());
  }

  @Test
  void aWaitForTheDiskCounts() {
    var live = send(ana, "order");
    var job =
        new Job<>(
                true,
                store -> {
                  deliver(ana, live, store.of(Camp.GROUP));
                  return true;
                },
                _ -> {})
            .timedBy(() -> camp.nowUs);
    camp.nowUs += 600 * SECOND;
    Job.runAll(bo.replicas, List.of(job), _ -> {});
    assertThat(leftUs(bo)).isEqualTo((HOUR_S - 600) * SECOND);
  }

  @Test
  void aMessageThatComesWithLittleTimeLeftKeepsIt() {
    var live = send(ana, "order", 2, "");
    deliver(ana, live, bo);
    bo.tell(replica -> replica.kept().live().backdate(live.id("ana"), 3 * SECOND / 2));
    assertThat(leftUs(bo)).isEqualTo(SECOND / 2);

    camp.runFor(SECOND);
    assertThat(leftUs(bo)).isZero();
  }

  private static long leftUs(Node node) {
    return ((PostReader.Message) after(node, null).entries().getLast()).leftUs();
  }

  @Test
  void aDeviceThatWasAwayForLongIsToldOfAGap() {
    send(ana, "order");
    skip(HOUR_S);
    skip(8 * 24 * HOUR_S);
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(told(bo)).as("after eight days").containsExactly("gap [ana]");
  }

  @Test
  void aFileThatExpiresBeforeItIsWholeIsAGapEvenToWhoeverHadItsMessage() {
    var upload = new PostWriter.Upload(1, "map");
    var live =
        ana.with(replica -> {
          PostWriter writer = replica.kept().writer();
          long bytes = writer.upload(upload, 0, new byte[40_000], 5);
          return writer.send(
              new Body(new Payload(new byte[1], false), 5, "", null),
              Priority.NORMAL,
              new PostWriter.Manifest(upload, "map", bytes, new byte[32]));
        });
    deliver(ana, live, ana);
    deliver(ana, live, bo);
    camp.settle();
    assertThat(unread(bo)).containsExactly("gap [ana]");
    assertThat(unread(ana)).isEmpty();
  }

  @Test
  void aLackingMessageHasNotExpiredJustBecauseALaterOneHas() {
    deliver(ana, send(ana, "first"), bo);
    send(ana, "lasting");
    deliver(ana, send(ana, "brief", 60, ""), bo);
    skip(10);
    var followed = after(bo, null).next();
    skip(100);

    assertThat(words(after(bo, followed))).as("before it has expired").isEmpty();
    assertThat(unread(bo)).containsExactly("out_of_reach [ana]");

    skip(HOUR_S);
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(unread(bo)).as("once its author has seen it expire").containsExactly("gap [ana]");
  }

  @Test
  void aMessageThatIsStillToBeReadIsNoGap() {
    var lasting = send(ana, "lasting", HOUR_S, "one");
    bo.tell(replica -> deliver(ana, lasting, replica));
    deliver(ana, send(ana, "brief", 3, "other"), bo);
    camp.settle();
    assertThat(unread(bo)).containsExactly("lasting");
  }

  @Test
  void norIsALongBacklog() {
    List<String> backlog = sendMany(ana, "report", 300);
    deliver(ana, send(ana, "brief", 3, ""), ana);
    camp.settle();

    assertThat(unread(ana)).filteredOn(each -> !backlog.contains(each)).isEmpty();
    assertThat(unread(ana)).hasSameSizeAs(backlog);
  }
}

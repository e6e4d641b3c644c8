package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.FADE_US;
import static harrow.protocol.station.Promised.HEAL_US;
import static harrow.protocol.station.Promised.LEAST_UPLINK_RATE;
import static harrow.protocol.station.Promised.SPLIT_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Send;
import harrow.protocol.congestion.UplinkController;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.link.Link;
import harrow.protocol.network.Network.Weather;
import harrow.protocol.station.Contact;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** B874: what crosses a narrow uplink while a change of view needs it. */
class NarrowUplinkTest {
  private final Field field = new Field(1);

  @Test
  void probesDrawNoBeaconsThatSayNothingNew() {
    for (int i = 0; i < 4; i++) {
      Machine[] earlier = field.machines.toArray(Machine[]::new);
      field.add("n" + i, "site-" + i).start(earlier);
    }
    field.run(2 * HEAL_US);
    int[] beacons = {0};
    for (Machine machine : field.machines) {
      machine
          .wiretap()
          .intercept((_, frame) -> {
            beacons[0] += Codec.kindOf(frame) == Beacon.class ? 1 : 0;
            return List.of(frame);
          });
    }

    for (int round = 0; round < 10; round++) {
      for (Machine machine : field.machines) {
        machine.engine();
        machine.internals().links().all().forEach(Link::probe);
      }
      field.run(250 * MS);
    }

    assertThat(beacons[0]).as("twice each way of six links").isLessThanOrEqualTo(24);
  }

  @Test
  void aRestartedNodeDialsFewRememberedPeersUnlessNoneAnswers() {
    Machine node = field.add("ana", "camp");
    List<Address> peers = Stream.generate(() -> field.newAddress("town")).limit(12).toList();
    node.disk = Memory.EMPTY.withPeers(peers).withUplinkRate(LEAST_UPLINK_RATE);
    Set<Address> dialled = new HashSet<>();
    node.tap = (to, _) -> dialled.add(to);

    node.start();

    field.run(FADE_US);
    assertThat(peers).filteredOn(dialled::contains).hasSize(2);
    field.run(SECOND);
    assertThat(dialled).containsAll(peers);
  }

  @Test
  void aDeadRootsSiteIsSentNoDials() {
    List<Machine> members = congested(6);
    Machine root = members.removeFirst();
    List<Integer> sizes = new ArrayList<>();
    for (Machine member : members) {
      member.tap = (to, datagram) -> sizes.add(root.isAt(to, member) ? datagram.length : 0);
    }

    root.sleep();
    field.run(SPLIT_US);

    field.awaitView(0, members);
    List<Integer> dials = new ArrayList<>();
    field.add("n9", "site-9").start(root).tap = (_, datagram) -> dials.add(datagram.length);
    field.run(100 * MS);
    assertThat(sizes).as("the sizes of what it was sent").doesNotContain(dials.getFirst());
  }

  @Test
  void linksThatAnswerAreNotProbedBecauseAnotherIsSilent() {
    List<Machine> members = congested(3);
    Machine talker = members.get(1);
    long sinceUs = field.nowUs();

    members.getLast().sleep();
    Link silent = members.getFirst().internals().links().find(members.getLast().name);
    while (!silent.isSuspect()) {
      talker.send();
      sinceUs = field.nowUs();
      field.run(100 * MS);
    }
    field.run(100 * MS);

    Link answering = members.getFirst().internals().links().find(talker.name);
    assertThat(answering.answerDueUs(sinceUs, 0)).as("the answer to a probe").isEqualTo(NEVER);
  }

  /** B876. */
  @Test
  void aNewRootWaitsForOneWhoseAttachmentQueues() {
    List<Machine> members = congested(3);
    Machine root = members.removeFirst();
    Machine heir = members.getFirst();
    Contact other = members.getLast().internals().station().contact();
    heir.wiretap()
        .intercept((_, frame) -> {
          field.at(field.nowUs() + SECOND, () -> heir.wiretap().inject(other, frame));
          return List.of();
        });
    int views = heir.viewsInstalled;

    root.sleep();
    members.forEach(Machine::send);
    field.run(HEAL_US);

    field.awaitView(0, members);
    assertThat(heir.viewsInstalled - views).isOne();
  }

  /** B875. */
  @Test
  void aThinRootIsReplacedByTheOneViewOfAHeal() {
    List<Machine> members = new ArrayList<>(field.group(4, 1));
    members.sort(Comparator.comparingLong(Machine::rank));
    Machine root = members.getFirst();
    root.uplinkRate = 2 * LEAST_UPLINK_RATE;
    members.subList(1, 4).forEach(member -> controllerOf(member).expect(UplinkRate.declared(1e7)));
    members.getLast().sleep();
    for (int i = 0; i < 600; i++) {
      root.send();
      field.run(25 * MS);
    }
    field.run(2 * HEAL_US);
    int views = root.viewsInstalled;

    members.getLast().wake();
    field.run(2 * HEAL_US);

    field.awaitView(0, members);
    assertThat(root.internals().view(GROUP).isSequencer()).as("still the root").isFalse();
    assertThat(root.viewsInstalled - views).as("views for one heal").isOne();
  }

  @Test
  void noFadeEndsAView() {
    field.set(new Weather(0, 40 * MS, 0.03, 0));
    List<Machine> members = congested(4);
    members.forEach(member -> member.uplinkRate = LEAST_UPLINK_RATE);
    members.getFirst().forgetEvents();

    for (int fade = 0; fade < 60; fade++) {
      Machine fading = members.get(fade % 4);
      field.cut((one, _) -> one == fading);
      field.at(field.nowUs() + FADE_US, field::heal);
      for (int step = 0; step < 180; step++) {
        members.get(step % 4).send();
        field.run(250 * MS);
      }
    }

    // That takes 45 minutes, and a key is renewed after 40 to 55.
    assertThat(members.getFirst().all(Event.View.class).stream().map(Event.View::cause).toList())
        .as("the causes of views in sixty fades")
        .isIn(List.of(), List.of("age"));
  }

  /** B273. Alone it would take a little over a second. */
  @Test
  void aLongNormalSendPassesAnotherGroupsBulk() {
    assertNormalPassesBulk(16_000);
  }

  @Test
  void evenIfTheUplinkWasWideWhenItWasMeasured() {
    assertNormalPassesBulk(0);
  }

  private void assertNormalPassesBulk(int firstRate) {
    List<Machine> members = List.of(field.add("ana", "camp"), field.add("ben", "town"));
    for (Machine member : members) {
      member.uplinkRate = firstRate;
      member.uplinkQueueUs = 2 * SECOND;
      member.start(members.getFirst()).join(GROUP).join("maps");
    }
    field.run(2 * HEAL_US);
    members.forEach(member -> member.uplinkRate = 16_000);
    long longestUs = 0;
    long token = 0;
    for (Machine sender : members) {
      for (int round = 0; round < 8; round++) {
        for (int i = 0; i < 2; i++) {
          Payload map = new Payload(new byte[60_000], false);
          sender
              .engine()
              .send(
                  sender.clockUs(), "maps", new Send(++token, 2, map, 5000, 0, Priority.BULK, ""));
        }
        field.run(3 * SECOND);
        long sentUs = field.nowUs();
        sender.sendsNotStable++;
        Payload report = new Payload(new byte[16_000], false);
        sender.engine().send(sender.clockUs(), GROUP, new Send(++token, 1, report, 30_000, 0));
        field.await(Field.MINUTE, "an outcome", () -> sender.sendsNotStable == 0);
        longestUs = Math.max(longestUs, field.nowUs() - sentUs);
      }
    }

    assertThat(longestUs).as("the longest wait").isLessThan(4 * SECOND);
  }

  /** A root that believes so numbers more than a flush can carry in the time of a split. */
  @Test
  void aShapersLargeBucketDoesNotPassForAWideUplink() {
    assertBucketIsSeenThrough(32_000);
  }

  @Test
  @OpenBug(id = "B879", failsWith = "the expected rate")
  void norDoesOneThatHoldsAllTheTrains() {
    field.run(Field.MINUTE);
    assertBucketIsSeenThrough(256_000);
  }

  private void assertBucketIsSeenThrough(int burstBytes) {
    Machine hub = field.add("hub", "town").start().join(GROUP);
    Machine camp = field.add("ana", "camp");
    camp.uplinkRate = 16_000;
    camp.uplinkBurstBytes = burstBytes;
    camp.uplinkQueueUs = SECOND;

    camp.start(hub).join(GROUP);
    field.run(2 * HEAL_US);

    assertThat(camp.internals().links().budget().uplinkRate().bytesPerSecond())
        .as("the expected rate")
        .isLessThan(4.0 * camp.uplinkRate);
  }

  private static UplinkController controllerOf(Machine machine) {
    return machine.internals().links().budget().controller;
  }

  /** One member at each of so many sites, the root first. Each has just met its uplink's limit. */
  private List<Machine> congested(int sites) {
    List<Machine> members = new ArrayList<>(field.group(sites, 1));
    members.sort(Comparator.comparingLong(Machine::rank));
    for (Machine member : members) {
      long nowUs = member.clockUs();
      controllerOf(member).adopt(nowUs, LEAST_UPLINK_RATE, nowUs);
      member.send();
    }
    field.run(SPLIT_US);
    return members;
  }
}

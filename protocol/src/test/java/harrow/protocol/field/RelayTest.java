package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static harrow.protocol.station.Promised.SPLIT_US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.protocol.api.Address;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.api.Status;
import harrow.protocol.link.Links;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** W1 to W7: members behind NATs, the relays that join them, and routes that fail. */
class RelayTest {
  private final Field field = new Field(1);
  private final List<Machine> relays = new ArrayList<>();
  private final List<Machine> members = new ArrayList<>();
  private int nats;

  @ParameterizedTest
  @CsvSource({"1500, 1420", "1280, 1200", "576, 548"})
  void twoCarrierNatsMeetThroughARelayInPacketsThatFit(int mtu, int packetBytes) {
    field.setMtu(mtu);
    meet(1, true);
    Machine ana = members.getFirst();

    Payload large = new Payload(new byte[60_000], false);
    for (int i = 0; i < 8; i++) {
      ana.engine().send(ana.clockUs(), GROUP, new Send(i, 1, large, 30_000, 0));
      field.run(3 * SECOND);
    }

    assertThat(ana.results()).hasSize(8).allMatch(Result.Stable.class::isInstance);
    assertThat(peer(ana, "ben").way().through()).isEqualTo("relay-0");
    assertThat(peer(ana, "ben").packetBytes()).isEqualTo(packetBytes);
  }

  @ParameterizedTest
  @CsvSource({
    "10.99.0.1, false",
    "172.31.0.1, false",
    "192.168.0.1, false",
    "100.127.0.1, false",
    "169.254.0.1, false",
    "fd00::1, false",
    "203.0.113.1, true",
    "2001:db8::1, true"
  })
  void onlyASilentPeerWithAPublicAddressIsTriedOverTcp(String ip, boolean tried) {
    Machine silent = field.add("silent", "cloud");
    silent.moveTo(Address.of(InetAddress.ofLiteral(ip).getAddress(), 7400));
    Machine ana = field.add("ana", "camp");
    List<Address> sentTo = new ArrayList<>();
    ana.tap = (to, _) -> sentTo.add(to);
    ana.tcp = true;

    ana.start(silent);
    field.run(SPLIT_US);

    assertThat(sentTo.stream().filter(Address::isTcp).distinct().toList())
        .isEqualTo(tried ? silent.address().overTcp() : List.of());
  }

  @Test
  void aRelayJoinsNoGroup() {
    assertThatThrownBy(() -> relay().join(GROUP)).hasMessageContaining("a relay is in no group");
  }

  @Test
  void behindEasyNatsUnderOneByteInTwentyIsRelayed() {
    meet(1, false);

    talk(20 * SECOND);

    for (Machine member : members) {
      assertThat(count(member, "bytes_sent_by_relay")).isLessThan(count(member, "bytes_sent") / 20);
    }
  }

  @Test
  void aCutOfTheDirectWayEndsNoViewAndThatWayIsTakenAgainOnceItHeals() {
    meet(1, false);
    Machine ana = members.getFirst();

    assertNoViewEnds(() -> field.cut((one, other) -> one == ana && other == members.getLast()));
    assertThat(peer(ana, "ben").way().through()).isEqualTo("relay-0");
    assertNoViewEnds(field::heal);
    assertThat(peer(ana, "ben").way().through()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newAddressesForBothNatsEndNoView(boolean carriers) {
    meet(1, carriers);

    assertNoViewEnds(() -> members.forEach(member -> member.replaceNat(newNat())));
  }

  @Test
  void norDoesOneWithoutAnyRelayOrANewHandshake() {
    Machine hub = field.add("hub", "town").start().join(GROUP);
    members.add(hub);
    relays.add(hub);
    Machine ana = member("ana", true);
    field.run(HEAL_US);
    long handshakes = count(hub, "handshakes");

    assertNoViewEnds(() -> ana.replaceNat(newNat()));

    assertThat(count(hub, "handshakes")).isEqualTo(handshakes);
    assertThat(peer(hub, "ana").address()).isEqualTo(ana.addressSeenFrom(hub, hub.address()));
  }

  @Test
  void twoOfOneNetworkThatBothMoveFindEachOtherByWayOfTheRelay() {
    Machine relay = relay();
    for (String name : List.of("ana", "ben")) {
      members.add(field.add(name, "camp").start(relay).join(GROUP));
    }
    field.run(HEAL_US);

    assertNoViewEnds(() -> members.forEach(Machine::move));

    assertThat(peer(members.getFirst(), "ben").way().through()).isEmpty();
  }

  /** Without a relay they would be two sides, with only a search of all pairs to join them. */
  @Test
  void aRelayIsTheWayRoundACutBetweenTwoHalves() {
    Machine relay = relay();
    for (int i = 0; i < 12; i++) {
      members.add(field.add("n" + i, "site-" + i / 3).start(relay).join(GROUP));
    }
    field.run(2 * HEAL_US);
    List<Machine> east = members.subList(0, 6);
    List<Machine> west = members.subList(6, 12);

    assertNoViewEnds(() -> field.cut((one, other) -> east.contains(one) && west.contains(other)));
  }

  @Test
  void eachOfTwoRelaysCanDieInTurn() {
    meet(2, true);

    for (Machine relay : relays) {
      assertNoViewEnds(relay::kill);
      assertNoViewEnds(relay::start);
    }
  }

  @Test
  void theLossOfTheOnlyRelayIsASplitAndItsReturnAHeal() {
    meet(1, true);

    relays.getFirst().kill();
    field.run(SPLIT_US);
    members.forEach(member -> field.awaitView(0, List.of(member)));
    field.run(5 * MINUTE);
    relays.getFirst().start();

    field.awaitView(HEAL_US, members);
  }

  @ParameterizedTest
  @CsvSource({"7400, true, 1", "443, true, 1", "7400, false, 1", "443, false, 1", "443, false, 20"})
  void sitesWithoutUdpGetBackToARelayThatRestarts(int port, boolean blockedBefore, int minutes) {
    Machine relay = relay();
    for (String name : List.of("ana", "ben")) {
      members.add(field.add(name, "camp-" + name));
      members.getLast().tcp = true;
      members.getLast().start(relay).join(GROUP);
    }
    field.awaitView(HEAL_US, members);
    field.onlyTcpPort = blockedBefore ? port : 0;
    field.run(2 * HEAL_US);
    field.awaitView(0, members);

    relay.kill();
    field.onlyTcpPort = port;
    field.run(minutes * MINUTE);
    members.forEach(member -> field.awaitView(0, List.of(member)));
    relay.start();
    field.awaitView(HEAL_US, members);
    assertThat(peer(members.getFirst(), "ben").way().through()).isEqualTo("relay-0");
  }

  /** B543: each reached one relay, and left the other for a minute. */
  @Test
  void sitesWithoutUdpMeetInTimeThoughTheyListTheirRelaysInDifferentOrders() {
    field.onlyTcpPort = 443;
    Machine one = relay();
    Machine other = relay();
    one.moveTo(newNat());
    other.moveTo(newNat());
    for (String name : List.of("ana", "ben")) {
      members.add(field.add(name, "camp-" + name));
      members.getLast().tcp = true;
    }
    members.getFirst().start(one, other).join(GROUP);
    members.getLast().start(other, one).join(GROUP);

    field.awaitView(HEAL_US, members);
  }

  /** B872. */
  @Test
  void meteredOnesTooIfTheyStartedInASplit() {
    field.onlyTcpPort = 443;
    Machine one = relay();
    Machine other = relay();
    one.moveTo(newNat());
    other.moveTo(newNat());
    for (String name : List.of("ana", "ben")) {
      members.add(field.add(name, "camp-" + name));
      members.getLast().tcp = members.getLast().metered = true;
    }
    List<Machine> west = List.of(one, members.getFirst());
    field.cut((from, to) -> west.contains(from) != west.contains(to));
    members.forEach(member -> member.start(one, other).join(GROUP));
    field.run(2 * HEAL_US);

    field.heal();

    field.awaitView(HEAL_US, members);
  }

  @Test
  void theBytesADayAreWhatTheNetworkCarries() {
    meet(1, true);
    field.run(5 * MINUTE);
    Machine ana = members.getFirst();
    Machine relay = relays.getFirst();
    long[] bytes = {0};
    ana.tap = (_, datagram) -> bytes[0] += datagram.length + 28;
    relay.tap = (to, datagram) -> bytes[0] += ana.isAt(to, relay) ? datagram.length + 28 : 0;

    field.run(4 * MINUTE);

    long said = ana.status().peers().stream().mapToLong(peer -> peer.way().bytesPerDay()).sum();
    assertThat(said / (bytes[0] * 360.0)).isBetween(0.95, 1.05);
    assertThat(said).as("holes are not punched without end").isLessThan(40_000_000);
  }

  @Test
  void aFifthRememberedRelayTakesThePlaceOfFourThatAreLost() {
    while (relays.size() < 5) {
      relay();
    }
    for (String name : List.of("ana", "ben")) {
      Machine member = behindNat(name, true);
      member.disk = Memory.EMPTY.withPeers(relays.stream().map(Machine::address).toList());
      member.start().join(GROUP);
    }
    field.awaitView(HEAL_US, members);
    field.run(HEAL_US);
    Machine ana = members.getFirst();
    Links links = ana.internals().links();

    relays.stream()
        .filter(relay -> links.relays().contains(links.find(relay.name)))
        .forEach(Machine::kill);

    field.run(HEAL_US);

    field.awaitView(0, members);
  }

  @Test
  void soDoesOneThatOnlyTheLostRelayHadNamed() {
    meet(1, true);
    Machine spare = field.add("spare", "cloud", "");
    spare.relay = true;
    spare.start(relays.getFirst());
    field.run(4 * HEAL_US);
    Links links = members.getFirst().internals().links();
    assertThat(links.find("spare")).as("used too soon").isNull();

    relays.getFirst().kill();
    field.run(HEAL_US);

    field.awaitView(0, members);
    assertThat(peer(members.getFirst(), "ben").way().through()).isEqualTo("spare");
  }

  /** B2181. */
  @Test
  void shortOutagesOfTheLegToTheRelaysDrawNoSearchByEachLink() {
    Machine head = manyBehindNats();
    Machine unused = relays.getLast();
    int[] searching = {0};
    head.tap = (to, _) -> searching[0] += to.equals(unused.address()) ? 1 : 0;

    talkThroughFadesOf(head);

    assertThat(searching[0]).as("one packet for each link and fade").isLessThan(12 * 5);
    assertThat(members).allMatch(member -> count(member, "route_changes") == 0);
  }

  /** B2181. */
  @Test
  void norDoTheyPassForCongestion() {
    Machine head = manyBehindNats();
    var controller = head.internals().links().budget().controller;
    long congestedUs = controller.congestedUs();

    talkThroughFadesOf(head);

    assertThat(controller.congestedUs()).isEqualTo(congestedUs);
  }

  /** Returns the root of a group of twelve sites. */
  private Machine manyBehindNats() {
    relay();
    relay().extraUs = 50 * MS;
    for (int i = 0; i < 12; i++) {
      member("n" + i, true);
    }
    field.run(MINUTE);
    field.awaitView(0, members);
    return members.stream()
        .max(Comparator.comparingLong(member -> packetsWhile(member, () -> talk(SECOND))))
        .orElseThrow();
  }

  private void talkThroughFadesOf(Machine head) {
    for (int second = 0; second < 20; second += 4) {
      field.cut((one, _) -> one == head);
      talk(150 * MS);
      field.heal();
      talk(3850 * MS);
    }
  }

  private static long packetsWhile(Machine machine, Runnable time) {
    long before = count(machine, "packets_sent");
    time.run();
    return count(machine, "packets_sent") - before;
  }

  /** B2182. */
  @Test
  void aGivenRelayIsUsedThoughFourThatAreRememberedAnswerFirst() {
    Machine given = relayWithFourNearerOnes();
    Machine ana = behindNat("ana", true);
    ana.disk = Memory.EMPTY.withPeers(relays.stream().skip(1).map(Machine::address).toList());

    ana.start(given).join(GROUP);
    behindNat("ben", true).start(given).join(GROUP);

    field.awaitView(HEAL_US, members);
  }

  /** B2182. */
  @Test
  void andAgainAfterFourHaveStoodInForIt() {
    Machine given = relayWithFourNearerOnes();
    behindNat("ana", true).start(given).join(GROUP);
    field.run(2 * MINUTE);
    given.kill();
    field.run(2 * MINUTE);
    given.start();
    field.run(HEAL_US);

    behindNat("ben", true).start(given).join(GROUP);

    field.awaitView(HEAL_US, members);
  }

  private Machine relayWithFourNearerOnes() {
    Machine given = relay();
    given.extraUs = 100 * MS;
    for (int i = 0; i < 4; i++) {
      relay().start(given);
    }
    field.run(HEAL_US);
    return given;
  }

  /** B2183. */
  @Test
  void aRelayIsTriedOverTcpThoughAnotherPublicPeerAnswersOverUdp() {
    field.onlyTcpPort = 443;
    Machine relay = relay();
    relay.moveTo(newNat());
    relay.kill();
    Machine north = field.add("north", "north");
    Machine south = field.add("south", "south");
    for (Machine office : List.of(north, south)) {
      office.moveTo(Address.v4(0x0b000001 + (members.size() << 24), 7400));
      office.tcp = true;
      field.openToUdp.add(office.address());
      members.add(office);
    }
    north.start(relay, south).join(GROUP);
    south.start(relay, north).join(GROUP);
    field.run(2 * HEAL_US);
    field.awaitView(0, members);

    relay.start();

    field.await(HEAL_US, "a relay in use", () -> north.internals().links().relays().isAnyUp());
  }

  /** B2184. */
  @Test
  void aRelayedPeerIsNotLocalThoughItHasTheSameLabel() {
    Machine relay = relay();
    Machine ana = field.add("ana", "camp");
    Machine ben = field.add("ben", "camp");
    field.cut((one, other) -> one == ana && other == ben);
    members.add(ana.start(relay).join(GROUP));
    members.add(ben.start(relay).join(GROUP));
    field.awaitView(2 * HEAL_US, members);

    assertThat(peer(ana, "ben").way().through()).isEqualTo("relay-0");
    assertThat(peer(ana, "ben").way().local()).isFalse();

    field.heal();
    field.await(MINUTE, "a local way", () -> peer(ana, "ben").way().local());
  }

  private void meet(int relayCount, boolean carriers) {
    while (relays.size() < relayCount) {
      relay();
    }
    member("ana", carriers);
    member("ben", carriers);
    field.awaitView(HEAL_US, members);
  }

  private Machine relay() {
    Machine relay = field.add("relay-" + relays.size(), "cloud", "");
    relay.relay = true;
    relays.add(relay.start());
    return relay;
  }

  private Machine member(String name, boolean carrier) {
    return behindNat(name, carrier).start(relays.toArray(Machine[]::new)).join(GROUP);
  }

  private Machine behindNat(String name, boolean carrier) {
    Machine member = field.add(name, "camp-" + name);
    member.outside = newNat();
    member.onlyDials = true;
    member.symmetricNat = carrier;
    members.add(member);
    return member;
  }

  private Address newNat() {
    return Address.v4(0xcb007101 + nats++, 30_000);
  }

  private void assertNoViewEnds(Runnable fault) {
    talk(2 * SECOND);
    List<Integer> before = members.stream().map(member -> member.viewsInstalled).toList();
    fault.run();
    talk(HEAL_US);
    field.await(
        2 * SECOND,
        "all stable",
        () -> members.stream().allMatch(each -> each.sendsNotStable == 0));
    field.awaitView(0, members);
    assertThat(members).map(member -> member.viewsInstalled).isEqualTo(before);
  }

  private void talk(long forUs) {
    for (long endUs = field.nowUs() + forUs; field.nowUs() < endUs; field.run(50 * MS)) {
      members.forEach(Machine::send);
    }
  }

  private static Status.Peer peer(Machine of, String name) {
    return of.status().peers().stream()
        .filter(peer -> peer.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private static long count(Machine machine, String counter) {
    return machine.status().counters().get(counter);
  }
}

package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Machines that have several addresses, families or interfaces. */
class AddressesIT {
  @AutoClose private Field field;

  @BeforeEach
  void enrol(@TempDir Path dir) {
    field = new Field(dir);
    field.ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana ben");
  }

  /** Ben takes packets only from where he dialled, as if he were behind a NAT. */
  @ParameterizedTest
  @CsvSource({
    "0.0.0.0, 192.168.1.21, ip saddr 192.168.1.11",
    "[::], 192.168.1.21, ip saddr 192.168.1.11",
    "[::], [fd00::21], udp sport 7400 ip6 saddr fd00::11"
  })
  void aHubAnswersFromTheAddressThatWasDialled(String listen, String dialled, String other) {
    field.ana.run("ip address add 192.168.1.21/24 dev eth0");
    field.ana.run("ip address add fd00::11/64 dev eth0 nodad");
    field.ana.run("ip address add fd00::21/64 dev eth0 nodad preferred_lft 0");
    field.ben.run("ip address add fd00::12/64 dev eth0 nodad");
    field.ben.run(
        "nft 'table inet nat { chain in { type filter hook input priority 0; %s drop; }; }'"
            .formatted(other));
    start(field.ana, "--listen '" + listen + "'");
    start(field.ben, "--listen '" + listen + "' --peer '" + dialled + "'");
    assertTheyTalk();
  }

  @Test
  void aNameIsDialledInBothFamilies() {
    field.ana.run("ip -4 address flush dev eth0; ip address add fd00::11/64 dev eth0 nodad");
    field.ben.run("ip address add fd00::12/64 dev eth0 nodad");
    field.ben.run(
        "printf '192.168.1.11 hub\\nfd00::11 hub\\n' > hosts; mount --bind hosts /etc/hosts");
    start(field.ana, "--listen '[::]'");
    start(field.ben, "--listen '[::]' --peer hub");
    assertTheyTalk();
  }

  @Test
  void aLinkLocalPeerIsDialledOnTheInterfaceThatWasNamed() {
    String bareCable =
        "ip -4 address flush dev eth0; ip address add fe80::%d/64 dev eth0 nodad;"
            + " ip link add wifi up type veth peer name air; ip link set air up;"
            + " ip route add fe80::/64 dev wifi metric 1";
    field.ana.run(bareCable.formatted(1));
    field.ben.run(bareCable.formatted(2));
    start(field.ana, "--listen '[::]'");
    start(field.ben, "--listen '[::]' --peer '[fe80::1%eth0]'");
    assertTheyTalk();
  }

  @Test
  void whatTheMachineItselfCannotSendIsLoggedOnce() {
    Job node = start(field.ben, "--peer 10.9.9.9").shows("view group=ops");
    assertThat(node.err()).containsOnlyOnce("this machine cannot send to 10.9.9.9:7400: ");
  }

  @Test
  void netcheckPassesAGroupThatTalksThroughItsHubAndFailsItOnceOneIsLost() {
    field.ana.run("harrow ca issue ca --groups ops --out keys cho");
    field.ben.drop("ip saddr " + field.cho.ip);
    field.cho.drop("ip saddr " + field.ben.ip);
    field.laptops().forEach(laptop -> start(laptop, "--peer " + field.ana.ip));
    field.ben.sees(3);
    Job named = field.ben.start("harrow netcheck cho");
    assertThat(field.ben.run("harrow netcheck").out()).contains("ana at 192.168.1.11:7400: ok");
    assertThat(named.succeeds().out()).contains("cho at 192.168.1.13:7400: indirect");

    field.isolate(field.cho);
    field.ben.sees(2);
    Job after = field.ben.start("harrow netcheck");
    assertThat(after.exit()).isOne();
    assertThat(after.out()).containsPattern("cho.*: no answer");
  }

  @Test
  void aClonedCardIsNamedAtItsPeerAndAtTheDeviceThatIsKeptOut() {
    field.ben.drop("ip saddr " + field.cho.ip);
    field.cho.drop("ip saddr " + field.ben.ip);
    Job hub = start(field.ana, "");
    start(field.ben, "--peer " + field.ana.ip);
    field.ben.sees(2);
    startClone(field.ana);
    hub.shows("twin device=ben");
    assertThat(field.ana.run("harrow status").out()).contains("two devices are running as ben");
    List<Job> checks = field.laptops().stream().map(each -> each.start("harrow netcheck")).toList();
    assertThat(checks).map(Job::exit).containsExactlyInAnyOrder(1, 1, 0);
    assertThat(checks.get(0).out()).containsPattern("ben at .*: twin");
    assertThat(checks.get(1).out() + checks.get(2).out())
        .contains("192.168.1.11:7400: name in use");
  }

  @Test
  void andWhereTheTwoKnowOnlyEachOther() {
    start(field.ben, "");
    startClone(field.ben);
    field.cho.start("until harrow status --watch; do sleep 0.1; done").shows("under the same name");
  }

  private void startClone(Laptop peer) {
    field.cho.start(
        "harrow node --credentials keys/ben --state clone --group ops --peer " + peer.ip);
  }

  private static Job start(Laptop laptop, String flags) {
    return laptop.start("harrow node --credentials keys/" + laptop.name + " --group ops " + flags);
  }

  private void assertTheyTalk() {
    field.ben.sees(2);
    assertThat(field.ben.run("harrow pub ops --json hi").out()).contains("\"reached\":2");
  }
}

package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/relays.md. Ana and Ben are each behind the kernel's NAT, and Cho's is the relay. */
class RelayIT {
  /** It counts as public, and exists only in the test's own namespaces (RFC 5737). */
  private static final String RELAY = "203.0.113.1";

  @AutoClose private Field field;
  private Laptop router;

  @BeforeEach
  void enrol(@TempDir Path dir) {
    field = new Field(dir);
    field.ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana ben");
    field.ana.run("harrow ca issue ca --relay --out keys relay-1");
  }

  @Test
  void carrierNatsMeetThroughARelayThatCanJoinNothing() {
    start("fully-random", "");

    assertTheyTalk();
    assertThat(field.ana.run("harrow status").out())
        .containsPattern("ben .* MB +through relay-1\n")
        .containsPattern("relay-1 .* MB +direct \\(a relay\\)\n");
    assertThat(field.ana.run("harrow status --json").out())
        .contains(
            "\"way\":{\"through\":\"relay-1\",\"tcp\":false,\"to_relay\":false,\"bytes_per_day\":");
    assertThat(field.ana.run("harrow netcheck").out())
        .containsPattern("ben at .*: ok: .*1420 bytes get through;.*the way is through relay-1");
    assertThat(field.cho.run("harrow status --json").out())
        .contains("\"ana\"")
        .doesNotContain("ops");
    assertThat(field.cho.start("harrow sub ops").complaint()).contains("a relay is in no group");

    router.run("ip address flush dev eth0; ip address add 192.168.1.31/24 dev eth0");
    router.run("ip route replace " + RELAY + " dev eth0");
    assertTheyTalk();
    assertThat(field.cho.run("harrow status").out()).containsPattern("ana .* 192.168.1.31:");

    field.cho.node.kill();
    field.ana.sees(1);
    Job check = field.ana.start("harrow netcheck");
    assertThat(check.exit()).isOne();
    assertThat(check.out()).containsPattern("ben .*: no answer: .*no relay answers");
  }

  @Test
  void easyNatsArePunchedAndThenNeedNoRelay() {
    start("", "");
    awaitStatus(field.ana, "ben .* MB +direct");
    awaitStatus(field.ben, "ana .* MB +direct");

    field.cho.node.kill();

    assertTheyTalk();
  }

  @Test
  void whereOnlyPort443IsOpenItGoesOverTcpUntilUdpIsBack() {
    start(
        "fully-random",
        "nft 'table ip hotel { chain out { type filter hook forward priority 0;"
            + " tcp dport 443 accept; iif lan drop; }; }'");

    assertTheyTalk();
    awaitStatus(field.ana, "ben .* MB +through relay-1, over TCP");

    router.run("nft delete table ip hotel");
    awaitStatus(field.ana, "ben .* MB +through relay-1\n");
    assertTheyTalk();

    router.run(
        "nft 'table ip hotel { chain out { type filter hook forward priority 0; ip protocol udp drop; }; }'");
    awaitStatus(field.ana, "ben .* up .* MB +through relay-1, over TCP");
    assertTheyTalk();
  }

  private void start(String natFlags, String firewall) {
    router = field.putBehindNat(field.ana, "192.168.1.21", natFlags);
    router.run(firewall);
    Laptop other = field.putBehindNat(field.ben, "192.168.1.22", natFlags);
    List.of(router, other).forEach(each -> each.run("ip route add " + RELAY + " dev eth0"));
    field.cho.run("ip address add " + RELAY + " dev eth0");
    field.cho.node = field.cho.start("harrow node --credentials keys/relay-1 --relay");
    for (Laptop laptop : List.of(field.ana, field.ben)) {
      laptop.node =
          laptop.start(
              "harrow node --credentials keys/%s --group ops --peer %s %s"
                  .formatted(laptop.name, RELAY, laptop == field.ben ? "--metered" : ""));
    }
  }

  private static void awaitStatus(Laptop laptop, String pattern) {
    laptop.start("until harrow status --watch; do sleep 0.1; done").shows(pattern).kill();
  }

  private void assertTheyTalk() {
    // One may install a first view that the other passes over, and a send in that is `partial`.
    field.ben.sees(2);
    field.ana.sees(2);
    assertThat(field.ana.run("harrow pub ops --json hi").out()).contains("\"reached\":2");
  }
}

package harrow.cli.field;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two machines with no gateway, whose one cable is hidden among interfaces that lead nowhere. */
class InterfacesIT {
  private Field field;
  private List<Laptop> both;

  @BeforeEach
  void layCables(@TempDir Path dir) {
    field = new Field(dir);
    both = List.of(field.ana, field.ben);
    field.ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana ben");
  }

  @AfterEach
  void packUp() {
    field.close();
  }

  @Test
  void theyMeetBehindDozensOfNetworks() {
    both.forEach(laptop -> addDeadEnds(laptop, 20, "172.16.$i.1/24"));
    both.forEach(laptop -> start(laptop, ""));
    field.ana.sees(2);
  }

  @Test
  void theyMeetWhereEveryInterfaceHasGivenItselfAnAddressOfOneSubnet() {
    for (Laptop laptop : both) {
      int own = 11 + both.indexOf(laptop);
      laptop.run("ip address flush eth0");
      addDeadEnds(laptop, 1, "169.254.$i." + own + "/16");
      laptop.run("ip address add 169.254.9." + own + "/16 dev eth0");
      laptop.run("for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $f; done");
    }
    both.forEach(laptop -> start(laptop, ""));
    field.ana.sees(2);
  }

  @Test
  void aLinkLocalPeerIsDialledOnTheLastOfThem() {
    field.ana.run("ip link add name lan link eth0 index 900 type macvlan");
    field.ana.run("echo 1 > /proc/sys/net/ipv6/conf/eth0/disable_ipv6; ip address flush eth0");
    field.ana.run("ip link set lan up");
    addDeadEnds(field.ana, 20, "172.16.$i.1/24");
    field.ben.run("ip address add fe80::2/64 dev eth0 nodad");
    start(field.ben, "--listen '[::]'");
    start(field.ana, "--listen '[::]' --peer '[fe80::2]'");
    field.ana.sees(2);
  }

  private static void addDeadEnds(Laptop laptop, int pairs, String address) {
    laptop.run(
        ("for i in $(seq %d); do ip link add name a$i up type veth peer name b$i;"
                + " ip link set b$i up; ip address add %s dev a$i; done")
            .formatted(pairs, address));
  }

  private static void start(Laptop laptop, String flags) {
    laptop.start("harrow node --credentials keys/%s --group ops %s".formatted(laptop.name, flags));
  }
}

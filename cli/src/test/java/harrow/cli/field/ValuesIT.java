package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.cli.field.Field.Laptop;
import harrow.cli.node.Mirror;
import harrow.client.Payload;
import harrow.client.Will;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Values on three real nodes, through a cut cable and a disk that fills up. */
@Timeout(180)
class ValuesIT {
  private Field field;
  private Mirror ana;
  private Mirror ben;
  private Mirror cho;

  @BeforeEach
  void startNodes(@TempDir Path dir) throws Exception {
    field = new Field(dir);
    field.ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana ben cho");
    for (Laptop laptop : field.laptops()) {
      laptop.run("mkdir /run/disk; mount -t tmpfs -o size=8m disk /run/disk");
      laptop.start(
          "harrow node --credentials keys/%s --socket %1$s.sock --state /run/disk/state --peer %s --peer %s"
              .formatted(laptop.name, field.ana.ip, field.ben.ip));
    }
    field.ana.run("until [ -S ana.sock -a -S ben.sock -a -S cho.sock ]; do sleep 0.1; done");
    ana = new Mirror(dir.resolve("ana.sock"));
    ben = new Mirror(dir.resolve("ben.sock"));
    cho = new Mirror(dir.resolve("cho.sock"));
    ana.withMembers(3).put(Mirror.of("gate", "open"));
  }

  @AfterEach
  void packUp() {
    Stream.of(ana, ben, cho).filter(Objects::nonNull).forEach(Mirror::close);
    field.close();
  }

  @Test
  void afterAHealTheLaterValueOfEachKeyWinsAndARoamedClientStaysOnline() throws Exception {
    var _ = cho.store.claim("ops", "truck", Will.of(new Payload.Text("offline")).at("truck"));
    cho.put(Mirror.of("truck", "online at cho").claimedBy("truck"));
    field.isolate(field.cho);
    cho.withMembers(1).put(Mirror.of("river", "low"));
    ana.withMembers(2).put(Mirror.of("road", "open"));
    var _ = ben.store.claim("ops", "truck");
    ben.put(Mirror.of("truck", "online at ben").claimedBy("truck"));
    // The sides' clocks agree only to within the delay of the offer that set them.
    Thread.sleep(2000);
    ana.put(Mirror.of("river", "high"));
    cho.put(Mirror.of("road", "shut"));
    cho.put(Mirror.of("gate", "").clearing());
    cho.store.release("ops", "truck", true).join();
    cho.comesToHold(Map.of("river", "low", "road", "shut", "truck", "offline"));

    field.heal();
    for (Mirror mirror : List.of(ana, ben, cho)) {
      mirror.comesToHold(Map.of("river", "high", "road", "shut", "truck", "online at ben"));
    }
  }

  @Test
  void aFullDiskRefusesPutsStillFiresItsWillsAndCatchesUpOnceItHasRoom() throws Exception {
    ben.store.claim("ops", "truck", Will.of(new Payload.Text("offline")).at("truck")).join();
    ben.comesToHold(Map.of("gate", "open"));
    field.ben.run("! cat /dev/zero >/run/disk/filler");

    assertThatThrownBy(() -> ben.put(Mirror.of("lost", "v")))
        .rootCause()
        .hasMessageMatching("the disk that holds the store \\S+ is full");
    var _ = ben.store.release("ops", "truck", true);
    ana.store.put(Mirror.of("road", "shut").onlyInView("none")).join();
    Map<String, String> all = Map.of("gate", "open", "truck", "offline", "road", "shut");
    cho.comesToHold(all);

    field.ben.run("rm /run/disk/filler");
    ben.comesToHold(all).put(Mirror.of("gate", "open"));
  }
}

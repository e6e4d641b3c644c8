package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Identity;
import harrow.crypto.LedgerEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterIT {
  private static final String APPLY = "harrow ca apply ca roster.csv --out keys";

  @TempDir Path dir;

  @Test
  void nodesFromARosterMeetAndOneIsMovedToAnotherGroup() throws IOException {
    String roster =
        """
        \uFEFFName;Groups;Join;Site;Peers\r
        ana;ops boats;ops boats;hq;192.168.1.12\r
        ben;ops;ops;hq;192.168.1.11\r
        ;;;;\r
        cho;ops;ops;valley;192.168.1.11 192.168.1.12\r
        """;
    Files.writeString(dir.resolve("roster.csv"), roster);
    try (Field field = new Field(dir)) {
      Laptop cho = field.cho;
      field.ana.run("harrow ca init ca && " + APPLY);
      field.ana.start("harrow node --config keys/ana/harrow.toml");
      field.ben.run("harrow ca install keys/ben --to ben && rm -r keys/ben");
      field.ben.start("harrow node --config ben/harrow.toml");
      givePackage(cho);
      cho.run("PATH=~/bin:$PATH harrow ca install keys/cho && rm keys/cho/device.key")
          .shows("restarted the service");
      assertThat(dir.resolve("asked")).hasContent("enable harrow\nrestart harrow");
      String service = "exec harrow node --config /etc/harrow/harrow.toml";
      cho.node = cho.start(service);

      field.laptops().forEach(laptop -> laptop.sees(3));
      cho.run("harrow pub ops --min-members 3 here").shows("reached (all )?3");
      cho.run("harrow status --json").shows("\"site\":\"valley\"");
      field.ana.run("harrow pub ops --min-members 3 --keep 1h 'hold the bridge'");

      Files.writeString(
          dir.resolve("roster.csv"), roster.replace("cho;ops;ops;", "cho;ops boats;ops boats;"));
      field.ana.run(APPLY).shows("cho: issued again");
      cho.node.kill();
      cho.run("PATH=~/bin:$PATH harrow ca install keys/cho");
      cho.start(service);
      field.ana.sees(3);
      cho.start("until harrow pub boats --min-members 2 afloat; do sleep 0.1; done").succeeds();
      cho.run("harrow log ops").shows("hold the bridge");
    }
  }

  @Test
  void aRunThatIsKilledAtEachStageLosesNoKey() throws IOException {
    int rows = 1000;
    Files.writeString(
        dir.resolve("roster.csv"),
        IntStream.range(0, rows)
            .mapToObj(i -> "d%d,all team-%d,all\n".formatted(i, i % 100))
            .collect(Collectors.joining("", "name,groups,join\n", "")));
    try (Field field = new Field(dir)) {
      field.ana.run("harrow ca init ca");
      for (String stage :
          new String[] {"checked: 500", "begun: 500", "begun: 1000", "finished: 500"}) {
        field.ana.start("exec " + APPLY).shows(stage + " of|done: ").kill();
      }
      assertThat(field.ana.run(APPLY).err()).doesNotContain("warning");
      field.ana.run(APPLY).shows("0 new, 0 changed, 1000 unchanged");
    }

    Map<String, LedgerEntry> ledger = CredentialFiles.loadLedger(dir.resolve("ca"));
    assertThat(ledger).hasSize(rows);
    for (String name : ledger.keySet()) {
      Path home = dir.resolve("keys").resolve(name);
      Identity identity = CredentialFiles.loadIdentity(home);
      assertThat(ledger.get(name).keys()).contains(identity.credential().keys());
      assertThat(identity.pass()).isPresent();
      assertThat(home.toFile().list())
          .containsExactlyInAnyOrder(
              "device.key", "credential", "authority", "pass", "peers", "harrow.toml");
    }
  }

  /** Gives one laptop an /etc and a /var/lib of its own, as the package leaves them. */
  private static void givePackage(Laptop laptop) {
    laptop.run(
        """
        mkdir -p /run/etc/harrow bin /run/systemd/system /run/harrow
        cp -a /etc/alternatives /run/etc/
        printf 'root:x:0:0::/:\\nharrow:x:0:0::/:\\n' > /run/etc/passwd
        cp %s/packaging/harrow.toml /run/etc/harrow/
        printf '#!/bin/sh\\necho "$@" >> ~/asked\\n' > bin/systemctl
        chmod +x bin/systemctl
        mount --bind /run/etc /etc
        mount -t tmpfs lib /var/lib
        """
            .formatted(Field.ROOT));
  }
}

package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeputyIT {
  @Test
  void aDeputyEnrolsAndRevokesUntilItIsItselfRevoked(@TempDir Path dir) throws IOException {
    try (Field field = new Field(dir)) {
      Laptop ana = field.ana;
      Job init = ana.start("script -qec 'harrow ca init ca --lock' /dev/null");
      init.shows("New passphrase").type("ridge road\r").shows("again").type("ridge road\r");
      assertThat(init.succeeds().out()).doesNotContain("ridge");
      String unlocked = " --passphrase-file <(echo ridge road)";
      ana.run("harrow ca issue ca --groups ops --out keys ana ben" + unlocked);
      ana.run("harrow ca appoint ca north --groups ops,boats ben cho" + unlocked);

      ana.run("harrow ca issue north --groups ops --out keys cho");
      field.laptops().forEach(Laptop::startNode);
      field.laptops().forEach(laptop -> laptop.sees(3));
      field.cho.run("harrow pub ops --min-members 3 here").shows("reached (all )?3");

      ana.run("harrow ca grant ca --groups boats keys/ana" + unlocked + " && harrow reload");
      field.cho.run("harrow ca grant north --groups boats keys/cho");
      field.cho.run("harrow reload").shows("cho may join ops, boats");
      Job boats = ana.start("harrow sub boats");
      field.cho.run("harrow pub boats --min-members 2 --keep 1h launched");
      boats.shows("launched").kill();
      ana.run("harrow log boats").shows("launched");

      field.cho.run("harrow ca revoke north ben && harrow ca announce ben.revocation");
      ana.sees(2);
      ana.run("harrow ca revoke ca --deputy north --out ended" + unlocked);
      ana.run("harrow ca announce ended/*");
      ana.sees(1);
      ana.run("harrow status --json").shows("\"revoked\":\\[\"ben\",\"cho\"]");
    }
  }
}

package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who belongs to a group, on three real nodes. */
class RegisterIT {
  @AutoClose private Field field;

  @BeforeEach
  void startNodes(@TempDir Path dir) {
    field = new Field(dir).withNodes();
  }

  @Test
  void whoIsMissingOutlastsAPowerCutAndAnEmptiedDisk() {
    field.ana.run("harrow pub ops --min-members 3 hello");
    field.isolate(field.cho);
    kill(field.ana, field.ben);
    field.ana.startNode();
    field.ben.startNode();
    assertThat(pub(field.ana, "ops")).contains("missing cho");

    kill(field.ben);
    field.ben.run("rm -r state/harrow/ben; echo spoilt > peers; mv peers keys/ben/peers");
    field.ben.startNode();
    assertThat(pub(field.ben, "ops")).contains("missing cho");
    field.ben.node.shows("peers is damaged");
  }

  @Test
  void onlyItsOwnLeaveEndsBelonging() {
    Job sub = field.cho.start("harrow sub ops").shows("You are in ops");
    assertThat(field.cho.run("harrow leave ops").out()).startsWith("left ops, as noted by ");
    assertThat(sub.exit()).isOne();
    assertThat(field.cho.start("harrow leave medics").complaint()).contains("not granted");
    kill(field.cho);
    assertThat(pub(field.ana, "ops")).contains("reached all 2");
  }

  @Test
  void aSubscriberBelongsAndAPublisherDoesNot() {
    field.ana.start("harrow sub medics").shows("You are alone");
    field.ben.run("harrow pub medics --min-members 2 passing");
    awaitMedics("1 here");

    Job sub = field.ben.start("harrow sub medics --count 1");
    field.ana.run("harrow pub medics --min-members 2 hello");
    sub.succeeds();
    awaitMedics("split, 1 of 2");

    field.isolate(field.ben);
    assertThat(field.ben.start("harrow leave medics --wait 0").complaint())
        .contains("no member has heard");
    kill(field.ben);
    field.heal();
    field.ben.startNode();
    awaitMedics("1 here");
  }

  private void awaitMedics(String state) {
    field.ana.start("harrow status --watch").shows("medics +" + state).kill();
  }

  private static String pub(Laptop sender, String group) {
    sender.sees(2);
    return sender.run("harrow pub " + group + " --min-members 2 evacuate").out();
  }

  private static void kill(Laptop... laptops) {
    for (Laptop laptop : laptops) {
      laptop.node.kill();
      laptop.node.exit();
    }
  }
}

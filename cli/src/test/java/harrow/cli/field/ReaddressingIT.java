package harrow.cli.field;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** L1: three real nodes whose laptops are each given a new address in turn. */
class ReaddressingIT {
  private int lastHost = 50;

  @Test
  void theyStayTogetherAndRememberTheNewAddresses(@TempDir Path dir) {
    try (Field field = new Field(dir)) {
      field.withNodes();
      for (Laptop mover : field.laptops()) {
        readdress(mover);
        field.laptops().forEach(laptop -> laptop.sees(3));
        // The view may be the old one, so only a message shows that the mover is heard and hears.
        mover.run("until harrow pub ops --min-members 3 here | grep 'reached all 3'; do :; done");
      }

      // With no third to bring them together, each must know where the other now is.
      field.cho.node.kill();
      field.ana.sees(2);
      readdress(field.ana);
      field.ana.start("harrow pub ops --min-members 2 hello").shows("reached 2 of 3 members");
    }
  }

  /** Returns once another node has written the new address to its state directory. */
  private void readdress(Laptop mover) {
    String ip = "192.168.1." + ++lastHost;
    mover.run("ip address flush dev eth0; ip address add " + ip + "/24 dev eth0");
    mover.run("until grep -rqF " + ip + ": state; do sleep 0.1; done");
  }
}

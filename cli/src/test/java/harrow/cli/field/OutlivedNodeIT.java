package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A machine that shuts down may stop its node before the programs that are behind with it. */
class OutlivedNodeIT {
  @Test
  void whatAWorkerHandlesAfterItsNodeHasStoppedDoesNotComeAgain(@TempDir Path directory) {
    try (Field field = new Field(directory)) {
      Laptop ana = field.ana;
      ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana");
      Job node = ana.start("echo $$ > pid; exec harrow node --credentials keys/ana --group ops");
      ana.sees(1);
      Job worker =
          ana.start(
                  "harrow sub ops --count 3 |"
                      + " { read one; until [ -e stopped ]; do sleep 0.1; done; cat; }")
              .shows("alone in ops");
      ana.start("seq 3 | harrow pub ops --keep 1h").shows("line 3");

      ana.run("kill $(cat pid)");
      node.succeeds();
      ana.run("touch stopped");
      assertThat(worker.succeeds().out()).isEqualTo("2\n3\n");

      ana.startNode();
      ana.sees(1);
      ana.start("harrow pub ops --keep 1h next").shows("id ");
      assertThat(ana.run("harrow sub ops --count 1").out()).isEqualTo("next\n");
    }
  }
}

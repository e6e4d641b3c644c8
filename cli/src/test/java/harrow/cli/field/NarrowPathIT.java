package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three real nodes, one of them behind a hop that silently drops large packets and fragments. */
class NarrowPathIT {
  private Field field;

  @BeforeEach
  void layCables(@TempDir Path dir) {
    field = new Field(dir);
  }

  @AfterEach
  void packUp() {
    field.close();
  }

  @ParameterizedTest
  @CsvSource({"1280, 1232", "576, 548"})
  void everySendIsStableAndNetcheckShowsTheSize(int mtu, int packetBytes) {
    field.narrow(field.ben, mtu);
    field.withNodes();

    everySendIsStable();
    netcheckShows(field.ben, packetBytes);
    netcheckShows(field.cho, 1452);
  }

  @Test
  void aPathThatShrinksInUseLosesNothingAndEndsNoView() {
    field.withNodes();
    netcheckShows(field.ben, 1452);
    String view = view();
    Job stream =
        field.ana.start(
            "until [ -e enough ]; do printf '%03000d\\n' 0; echo line >>lines; sleep 0.02; done"
                + " | harrow pub ops --json --min-members 3");
    stream.shows("stable");

    field.narrow(field.ben, 1280);
    everySendIsStable();
    netcheckShows(field.ben, 1232);
    field.narrow(field.ben, 576);
    everySendIsStable();
    netcheckShows(field.ben, 548);

    field.ana.run("touch enough");
    stream.succeeds();
    areAllStable(stream, Integer.parseInt(field.ana.run("wc -l <lines").out().strip()));
    assertThat(view()).isEqualTo(view);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void netcheckDoesNotRepeatTheSizeOfAPathThatHasSinceShrunk(int secondsLater) {
    field.withNodes();
    netcheckShows(field.ben, 1452);

    field.narrow(field.ben, 1280);
    field.ana.run("sleep " + secondsLater);

    netcheckShows(field.ben, 1232);
  }

  /** From each side of the hop: 2 kB, 60 kB, and then forty short lines at once. */
  private void everySendIsStable() {
    String lines = "(printf '%02000d\\n%060000d\\n' 0 0; seq -f %040g 40)";
    for (Laptop sender : new Laptop[] {field.ana, field.ben}) {
      areAllStable(sender.run(lines + " | harrow pub ops --json --min-members 3"), 42);
    }
  }

  private static void areAllStable(Job pub, int sends) {
    assertThat(pub.out().lines())
        .hasSize(sends)
        .allSatisfy(line -> assertThat(line).contains("\"result\":\"stable\"", "\"reached\":3"));
  }

  private void netcheckShows(Laptop peer, int packetBytes) {
    assertThat(field.ana.run("harrow netcheck " + peer.ip).out())
        .contains("packets of " + packetBytes + " bytes get through");
  }

  private String view() {
    return field.ana.run("harrow status --json | grep -o '\"view\":\"[^\"]*\"'").out();
  }
}

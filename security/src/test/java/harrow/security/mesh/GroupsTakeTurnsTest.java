package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** B192: two groups share a local link of 2 Mbit/s, where no uplink's budget is short. */
class GroupsTakeTurnsTest {
  private static final Payload PART = new Payload(new byte[4000], false);

  private final Mesh mesh = new Mesh(1, MS);

  @ParameterizedTest
  @CsvSource({"first,second", "second,first"})
  void aFloodInOneDoesNotStopTheOther(String flooded, String calm) {
    List<Host> hosts =
        Stream.of("ana", "bo")
            .map(name -> mesh.start(mesh.enrol(name, "*"), "camp").join("first").join("second"))
            .sorted(Comparator.comparingLong(Host::rank))
            .toList();
    Host root = hosts.getFirst();
    Bottleneck link = new Bottleneck(mesh, List.of(root), List.of(hosts.getLast()), 250_000);
    link.runFor(10 * SECOND);

    for (int step = 0; step < 2000; step++) {
      root.engine().send(mesh.nowUs(), flooded, new Send(1000 + step, 2, PART, 1000, 0));
      if (step % 100 == 0) {
        root.send(calm, "x");
        assertThat(root.all(Event.Outcome.class))
            .filteredOn(outcome -> outcome.group().equals(calm))
            .hasSizeGreaterThan(step / 100 - 3);
      }
      link.runFor(10 * MS);
    }
  }
}

package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.roster.Rank;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * L5: the acknowledgements of sixty busy groups would fill a way out of 64 kbit/s by themselves.
 */
class BusyListenerTest {
  private static final Payload WORD = new Payload(new byte[20], false);

  private final Mesh mesh = new Mesh(1, MS);
  private final Host hq = mesh.start(mesh.enrol("hq", "*"), "hq");
  private final Host valley = mesh.start(mesh.enrol("valley", "*"), "valley");
  private final Bottleneck link =
      new Bottleneck(mesh, List.of(hq), List.of(valley), 1_000_000).withDelay(40 * MS);
  private final List<String> groups =
      IntStream.range(0, 1000)
          .mapToObj(i -> "g" + i)
          .filter(group -> Rank.of(group, hq.contact()) < Rank.of(group, valley.contact()))
          .limit(61)
          .toList();

  @Test
  void itsOwnSendsGoOut() {
    groups.forEach(hq::join);
    groups.forEach(valley::join);
    link.runFor(20 * SECOND);
    link.setRateBack(8_000);
    talk(15 * SECOND);

    for (Priority priority : List.of(Priority.URGENT, Priority.NORMAL)) {
      valley.forgetEvents();
      Send send = new Send(1, 1, WORD, 10_000, 0, priority, "");
      valley.engine().send(mesh.nowUs(), groups.getFirst(), send);
      talk(5 * SECOND);

      assertThat(valley.results())
          .as("%s", priority)
          .singleElement()
          .isInstanceOf(Result.Stable.class);
    }
  }

  private void talk(long forUs) {
    for (long endUs = mesh.nowUs() + forUs; mesh.nowUs() < endUs; link.runFor(100 * MS)) {
      groups.stream().skip(1).forEach(group -> hq.send(group, "x"));
    }
  }
}

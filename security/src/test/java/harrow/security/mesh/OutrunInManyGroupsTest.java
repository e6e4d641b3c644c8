package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B251: streams in three groups share a link that falls to 128 kbit/s, and is then suspected. */
class OutrunInManyGroupsTest {
  private static final Payload PART = new Payload(new byte[2000], false);
  private static final List<String> GROUPS = List.of("g0", "g1", "g2");

  private long token;

  @Test
  void noGroupTakesTheSiteForCutOffAndRunsAhead() {
    assertThat(IntStream.rangeClosed(1, 12).mapToObj(this::leadAfterAFall))
        .as("kB that the site lacks")
        .allMatch(kilobytes -> kilobytes < 400);
  }

  private long leadAfterAFall(int seed) {
    Mesh mesh = new Mesh(seed, MS);
    List<Host> hosts =
        IntStream.range(0, 3).mapToObj(i -> mesh.start(mesh.enrol("n" + i, "*"), "s" + i)).toList();
    Host thin = hosts.get(seed % 3);
    List<Host> rest = hosts.stream().filter(host -> host != thin).toList();
    Bottleneck link = new Bottleneck(mesh, rest, List.of(thin), 10_000_000).withDelay(40 * MS);
    hosts.forEach(host -> GROUPS.forEach(host::join));
    link.runFor(10 * SECOND);
    stream(mesh, rest.getFirst(), link, 6 * SECOND + seed * 37 * MS);
    link.setRate(16_000);
    stream(mesh, rest.getFirst(), link, 4 * SECOND);
    int lacked =
        rest.getFirst().all(Event.Message.class).size() - thin.all(Event.Message.class).size();
    return (long) lacked * PART.bytes().length / 1000;
  }

  private void stream(Mesh mesh, Host from, Bottleneck link, long forUs) {
    for (long endUs = mesh.nowUs() + forUs; mesh.nowUs() < endUs; link.runFor(9 * MS)) {
      for (String group : GROUPS) {
        from.engine().send(mesh.nowUs(), group, new Send(++token, 1, PART, 1000, 0));
      }
    }
  }
}

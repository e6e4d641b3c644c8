package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Revocation;
import harrow.testing.OpenBug;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** R1: a deputy of 256 names is ended, and one of them is at a site of four on 64 kbit/s. */
class LongNewsTest {
  private final Mesh mesh = new Mesh(1, MS);
  private final List<Host> hq = startAt("hq", 2);
  private final List<Host> valley = startAt("valley", 4);
  private final Bottleneck uplink = new Bottleneck(mesh, hq, valley, 8000).withDelay(155 * MS);

  private final List<Host> all = Stream.concat(hq.stream(), valley.stream()).toList();
  private final List<Host> honest = all.subList(0, 5);

  @Test
  void theSiteShutsItOutAtOnceAndDoesNotFetchTheListOnEveryLink() {
    announce();

    uplink.runFor(SECOND);
    assertThat(honest).allMatch(host -> host.status().revoked().contains("valley-3"));
    uplink.runFor(9 * SECOND);
    assertThat(honest).allMatch(host -> host.status().revoked().size() == 256);
  }

  /** Each of the two at hq sends the site a copy, which takes 3 s. */
  @Test
  @OpenBug(id = "B2335", failsWith = "a key without it")
  void theOthersHaveTheirKeyInTime() {
    announce();

    uplink.runFor(5 * SECOND);

    assertThat(Mesh.shareView(GROUP, honest)).as("a key without it").isTrue();
  }

  private void announce() {
    all.forEach(host -> host.join(GROUP));
    uplink.runFor(40 * SECOND);
    assertThat(Mesh.shareView(GROUP, all)).isTrue();
    List<byte[]> ends =
        Stream.concat(
                IntStream.range(1, 256).mapToObj("north-%03d"::formatted), Stream.of("valley-3"))
            .map(name -> mesh.ca.revokeUnchecked(name).encode())
            .toList();

    // As `harrow ca announce` does.
    hq.getFirst().engine().revoke(mesh.nowUs(), Revocation.batchOf(ends));
    ends.forEach(each -> hq.getFirst().engine().revoke(mesh.nowUs(), each));
  }

  private List<Host> startAt(String site, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> mesh.start(mesh.enrol(site + "-" + i, GROUP), site))
        .toList();
  }
}

package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Send;
import harrow.testing.OpenBug;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B176: a stream that the rest can carry must not be numbered far ahead of a thin site (O8). */
class OutrunSiteTest {
  private static final Payload PART = new Payload(new byte[4000], false);
  private static final long THIN = 32_000;
  private static final long FAST = 10_000_000;

  private final Mesh mesh = new Mesh(1, MS);
  private final List<Host> hosts =
      IntStream.range(0, 2)
          .mapToObj(i -> mesh.start(mesh.enrol("n" + i, GROUP), "site-" + i).join(GROUP))
          .sorted(Comparator.comparingLong(Host::rank))
          .toList();
  private long token;

  @Test
  void aHealDoesNotKeepThePaceOfTheFastSide() {
    Bottleneck link = form(THIN);
    link.setRate(0);
    link.runFor(8 * SECOND);
    stream(link, 5 * SECOND);

    link.setRate(THIN);
    for (int i = 0; i < 100 && !Mesh.shareView(GROUP, hosts); i++) {
      stream(link, 100 * MS);
    }
    mesh.awaitView(0, hosts);

    assertThat(leadBytes(link)).isLessThan(3 * THIN);
  }

  @Test
  void theNumberingStopsWithinHalfASecondOfALinksFall() {
    assertThat(leadAfterAFall()).isLessThan(500_000);
  }

  @Test
  void andNoMoreIsNumberedThanItTakesByADeadline() {
    assertThat(leadAfterAFall()).as("bytes that the site lacks").isLessThan(5 * THIN);
  }

  /** The thin site hangs from the root's child. */
  @Test
  @OpenBug(id = "B176", failsWith = "bytes that the site lacks")
  void evenIfTheSequencerIsNotAtThatLink() {
    Mesh chain = new Mesh(1, 10 * MS);
    List<Host> three =
        IntStream.range(0, 3)
            .mapToObj(i -> chain.start(chain.enrol("n" + i, GROUP), "site-" + i).join(GROUP))
            .sorted(Comparator.comparingLong(Host::rank))
            .toList();
    chain.sever(three.getFirst(), three.getLast());
    Bottleneck link =
        new Bottleneck(chain, three.subList(1, 2), three.subList(2, 3), FAST).withDelay(40 * MS);
    link.runFor(20 * SECOND);
    chain.awaitView(0, three);
    String view = three.getFirst().view(GROUP).view();
    stream(chain, three.getFirst(), link, 10 * SECOND);

    link.setRate(THIN);
    stream(chain, three.getFirst(), link, 4 * SECOND);

    long lead = heardIn(view, three.getFirst()) - heardIn(view, three.getLast());
    assertThat(lead * PART.bytes().length).as("bytes that the site lacks").isLessThan(5 * THIN);
  }

  private long leadAfterAFall() {
    Bottleneck link = form(FAST);
    stream(link, 10 * SECOND);
    link.setRate(THIN);
    return leadBytes(link);
  }

  private Bottleneck form(long rate) {
    Bottleneck link =
        new Bottleneck(mesh, hosts.subList(0, 1), hosts.subList(1, 2), rate).withDelay(40 * MS);
    link.runFor(10 * SECOND);
    mesh.awaitView(0, hosts);
    return link;
  }

  /** How far the root is ahead of the other after four more seconds of the stream. */
  private long leadBytes(Bottleneck link) {
    String view = hosts.getFirst().view(GROUP).view();
    stream(link, 4 * SECOND);
    return (heardIn(view, hosts.getFirst()) - heardIn(view, hosts.getLast())) * PART.bytes().length;
  }

  private static long heardIn(String view, Host host) {
    return host.all(Event.Message.class).stream().filter(each -> each.view().equals(view)).count();
  }

  /** A megabyte a second, of which each part may be held for one. */
  private void stream(Bottleneck link, long forUs) {
    stream(mesh, hosts.getFirst(), link, forUs);
  }

  private void stream(Mesh mesh, Host root, Bottleneck link, long forUs) {
    for (long endUs = mesh.nowUs() + forUs; mesh.nowUs() < endUs; link.runFor(4 * MS)) {
      Send send = new Send(++token, 1, PART, 1000, 0, Priority.BULK, "");
      root.engine().send(mesh.nowUs(), GROUP, send);
    }
  }
}

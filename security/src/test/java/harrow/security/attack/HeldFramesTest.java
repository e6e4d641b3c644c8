package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.NodeFrame.Revoked;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.link.Link;
import harrow.protocol.link.Urgency;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * R1 and V15: a node holds its peer's frames back while they compare revocations. All that one
 * group may send meanwhile must fit, or the link would be reset for the other group too.
 */
class HeldFramesTest {
  private static final String OTHER = "ops-command";

  private final Mesh mesh = new Mesh(1);
  private final List<Host> members = mesh.group("ana", "bo");
  private final Host holder = members.getFirst();
  private final Host sender = members.getLast();
  private final Stowaway courier = new Stowaway(mesh, "courier");
  private final Link link = sender.internals().links().to(holder.contact());

  HeldFramesTest() {
    members.forEach(member -> member.join(OTHER));
    mesh.await(10 * SECOND, "the other group", () -> Mesh.shareView(OTHER, members));
    mesh.split(List.of(courier.host));
  }

  /** Thirteen are the fewest that a digest announces. More take further rounds of sketches. */
  @ParameterizedTest
  @CsvSource({
    "0, 13, 16000, MESSAGES",
    "0, 13, 1040000, CONTROL",
    "300, 100, 512000, CONTROL",
    "2000, 400, 16000, CONTROL",
    "2000, 400, 512000, CONTROL",
    "2000, 400, 512000, MESSAGES",
    "2000, 400, 1040000, CONTROL"
  })
  void aLinkThatIsKeptFullIsNotReset(int known, int news, int frameBytes, Urgency lane) {
    Entry entry = new Entry(0, 1, new byte[16_000]);
    byte[] frame = Codec.encode(new Tail(GROUP, 0, 0, 1, nCopies(frameBytes / 16_000, entry)));
    learn(0, known);
    mesh.runFor(5 * SECOND);
    members.forEach(Host::forgetEvents);
    keepFull(frame, lane, 500 * MS);

    learn(known, news);
    for (int tenths = 0; holder.status().revoked().size() < known + news; tenths++) {
      assertThat(tenths).as("tenths of a second without the news").isLessThan(300);
      keepFull(frame, lane, 100 * MS);
    }
    sender.send(OTHER, "still here");
    mesh.runFor(5 * SECOND);

    assertThat(holder.count(Counter.FRAMES_REJECTED)).isZero();
    assertThat(members).flatMap(member -> member.all(Event.Rekeying.class)).isEmpty();
    assertThat(sender.results()).singleElement().isInstanceOf(Result.Stable.class);
    assertThat(holder.status().revoked()).hasSize(known + news);
    assertThat(link.isFlooded()).isFalse();
  }

  /** As any group may: it adds a frame whenever the link does not count as flooded. */
  private void keepFull(byte[] frame, Urgency lane, long forUs) {
    for (long us = 0; us < forUs; us += MS) {
      while (!link.isFlooded()) {
        link.send(frame, lane);
      }
      mesh.runFor(MS);
    }
  }

  private void learn(int first, int count) {
    List<byte[]> statements =
        IntStream.range(first, first + count)
            .mapToObj(i -> mesh.ca.revoke(mesh.enrol("lost-" + i, GROUP).name()).encode())
            .toList();
    new Implant(sender).hear(courier.host, new Revoked(Revoked.Why.NEWS, statements));
  }
}

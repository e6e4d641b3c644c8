package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member misuses the frames that open loops (T4) and bring the end of a view (V7). */
class OddMendingTest {
  private final Mesh mesh = new Mesh(3);
  private final List<Host> members = mesh.group("ana", "bo", "cy");
  private final Host root = members.get(0);
  private final Host child = members.get(1);
  private final Implant inRoot = new Implant(root);
  private final Implant inChild = new Implant(child);

  /** In a path, "me" is the rank of the child that is told it. */
  @ParameterizedTest
  @CsvSource({
    "me, 0",
    "me me, 0",
    "me 1, 0",
    "me 1 me, 0",
    "2 me 1 1, 1",
    "me -9223372036854775808, 9223372036854775807",
    "me 9223372036854775807, 9223372036854775807"
  })
  void aFalseLoopCostsNoMessage(String path, long held) {
    root.send(GROUP, "before");
    mesh.runFor(8 * MS);
    List<Long> ranks =
        Stream.of(path.split(" "))
            .map(rank -> rank.equals("me") ? child.rank() : Long.parseLong(rank))
            .toList();
    long view = inRoot.view(GROUP).id();
    Place place = new Place(ranks, true);
    inChild.hear(root, new Lead(GROUP, place, view, true, held, 9, 0));
    mesh.runFor(10 * SECOND);
    mesh.awaitView(SECOND, members);
    child.send(GROUP, "after");
    mesh.runFor(SECOND);

    assertThat(members)
        .allSatisfy(each ->
            assertThat(each.heard())
                .containsExactly(root.name() + ": before", child.name() + ": after"));
  }

  @Test
  void aChildThatAsksAgainAndAgainDrawsOneTail() {
    List<Frame> frames = new ArrayList<>();
    inChild.record(frames, frame -> !(frame instanceof StreamFrame || frame instanceof Tail));
    root.send(GROUP, "to be fetched");
    mesh.runFor(50 * MS);
    members.getLast().leave(GROUP);
    mesh.await(2 * SECOND, "an install", () -> frames.stream().anyMatch(Install.class::isInstance));
    Install install =
        (Install) frames.stream().filter(Install.class::isInstance).findFirst().orElseThrow();
    long view = inChild.view(GROUP).id();

    for (long after : new long[] {0, Long.MAX_VALUE, 1, 0, Long.MAX_VALUE, 0}) {
      inChild.say(root, new Fetch(GROUP, install.attempt(), view, after));
    }
    mesh.runFor(200 * MS);

    assertThat(frames).filteredOn(Tail.class::isInstance).hasSize(1);
  }
}

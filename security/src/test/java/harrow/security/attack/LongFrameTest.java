package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Shared;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.security.mesh.Bottleneck;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** L17: two groups share 64 kbit/s, and a member of one has long frames passed on over it. */
class LongFrameTest {
  private static final String OTHER = "ops-2";
  private static final Entry PADDING = new Entry(0, 1, new byte[2000]);

  private final Mesh mesh = new Mesh(7, 20 * MS);
  private final Host ana = start("ana", "here");
  private final Host al = start("al", "here");
  private final Host bo = start("bo", "there").join(GROUP).join(OTHER);
  private final Bottleneck link = new Bottleneck(mesh, List.of(ana, al), List.of(bo), 8_000);
  private final Implant inAna = new Implant(ana);

  LongFrameTest() {
    ana.join(GROUP).join(OTHER);
    link.runFor(30 * SECOND);
    mesh.awaitView(0, List.of(ana, bo));
    ana.forgetEvents();
  }

  @Test
  void aChangeOfViewPassesTheLongestFrame() {
    inAna.say(bo, tail(OTHER, 0, 500));
    link.runFor(10 * SECOND);

    al.join(GROUP);
    link.runFor(5 * SECOND);

    assertThat(Mesh.shareView(GROUP, List.of(ana, al, bo))).as("one view").isTrue();
  }

  @Test
  void messagesPassALongRunOfTails() {
    LongStream.range(0, 200).forEach(i -> inAna.say(bo, tail(OTHER, i, 1)));
    link.runFor(20 * SECOND);

    ana.send(GROUP, "x");
    link.runFor(4 * SECOND);

    assertThat(ana.results()).singleElement().isInstanceOf(Result.Stable.class);
  }

  @Test
  void theGroupsOwnFramesAndMessagesKeepTheirOrder() {
    List<Frame> heard = new ArrayList<>();
    new Implant(bo).record(heard, _ -> true);

    inAna.say(bo, tail(OTHER, 0, 20));
    inAna.say(bo, tail(OTHER, 1, 0));
    inAna.say(bo, tail(OTHER, 2, 10));
    ana.send(OTHER, "x");
    link.runFor(20 * SECOND);

    assertThat(heard)
        .map(LongFrameTest::describe)
        .filteredOn(each -> !each.isEmpty())
        .containsExactly("tail of 20", "tail of 0", "tail of 10", "message");
    assertThat(ana.all(Event.Rekeying.class)).isEmpty();
  }

  @Test
  void longFramesOfTwoGroupsAreNotMixed() {
    List<Frame> heard = new ArrayList<>();
    new Implant(bo).record(heard, _ -> true);

    inAna.say(bo, tail(OTHER, 0, 20));
    inAna.say(bo, tail(GROUP, 0, 10));
    link.runFor(20 * SECOND);

    assertThat(heard)
        .map(LongFrameTest::describe)
        .filteredOn(each -> !each.isEmpty())
        .containsExactly("tail of 10", "tail of 20");
  }

  /** A roster of some hundreds is as long. */
  @Test
  void aLongFramePassesTheLongest() {
    List<Frame> heard = new ArrayList<>();
    new Implant(bo).record(heard, _ -> true);

    inAna.say(bo, tail(OTHER, 0, 500));
    inAna.say(bo, tail(GROUP, 0, 5));
    link.runFor(20 * SECOND);

    assertThat(heard.stream().filter(Tail.class::isInstance).count())
        .as("frames of the other group")
        .isOne();
  }

  /** Ana's parent, whichever that is, has her pass half a megabyte on to Bo. */
  @Test
  void messagesPassACouriersErrands() {
    al.join(OTHER);
    link.runFor(20 * SECOND);
    BitSet toBo = new BitSet();
    toBo.set(inAna.view(OTHER).roster().indexOf("bo"));
    Ordered run = new Ordered(inAna.view(OTHER).id(), 1 << 20, -1, List.of(PADDING));
    for (int i = 0; i < 250; i++) {
      inAna.hear(al, new Shared(run, toBo));
      inAna.hear(bo, new Shared(run, toBo));
    }

    ana.send(GROUP, "x");
    link.runFor(10 * SECOND);

    assertThat(ana.results()).singleElement().isInstanceOf(Result.Stable.class);
  }

  private static String describe(Frame frame) {
    return switch (frame) {
      case Tail tail -> "tail of " + tail.entries().size();
      case Submit _ -> "message";
      case Ordered run when !run.entries().isEmpty() -> "message";
      default -> "";
    };
  }

  private static Tail tail(String group, long first, int entries) {
    return new Tail(group, 0, 0, first + 1, Collections.nCopies(entries, PADDING));
  }

  private Host start(String name, String site) {
    return mesh.start(mesh.enrol(name, "ops*"), site);
  }
}

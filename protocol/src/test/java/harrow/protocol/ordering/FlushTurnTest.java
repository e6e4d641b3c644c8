package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.link.Link;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** B193: another group takes all the room on a link as it comes, as a courier's errands do. */
class FlushTurnTest {
  private static final long BUSY = 1;
  private static final long ENDED = 2;
  private static final byte[] SEALED = new byte[Log.BATCH_WEIGHT];

  private final Family family = new Family();
  private final Upward ended = new Upward(family.child.station.agenda);

  @Test
  void whatHasADeadlineGetsItsTurnsAndNoMore() {
    LongStream.rangeClosed(1, 2000).forEach(n -> ended.add(new Entry(0, n, SEALED)));
    family.child.onPoll =
        link -> {
          fill(link);
          ended.send(ENDED, link, true);
        };
    family.network.run(2 * SECOND);

    assertThat(heardIn(ENDED)).isBetween(5L, heardIn(BUSY));
  }

  private static void fill(Link link) {
    while (link.room() > 0) {
      new Submit(BUSY, List.of(new Entry(0, 1, SEALED))).sendTo(link);
    }
  }

  private long heardIn(long view) {
    return family.parent.heard.stream().filter(frame -> ((Submit) frame).view() == view).count();
  }
}

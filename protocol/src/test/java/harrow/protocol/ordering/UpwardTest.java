package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.station.Agenda;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * O2: a sender that moves repeats itself, while its first copies may still be on the old way. Where
 * the two ways meet, the sequencer must be left able to take everything that came in order.
 */
class UpwardTest {
  private static final long VIEW = 7;
  private static final int MOVER = 0;
  private static final int BYSTANDER = 1;
  private static final byte[] SEALED = new byte[1000];

  private final Family family = new Family();
  private final Upward upward = new Upward(family.child.station.agenda);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateCopyOfAnOldMessageCostsNoNewerOne(boolean behind) {
    begin(behind);
    add(MOVER, 1, 9);
    add(MOVER, 1, 2);
    assertThat(numbered()).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoWaysThatInterleaveCostNothing(boolean behind) {
    begin(behind);
    add(MOVER, 1, 4);
    add(MOVER, 7, 8);
    add(MOVER, 5, 9);
    assertThat(numbered()).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatMendsWhatLacksItsBeginning(boolean behind) {
    begin(behind);
    add(MOVER, 3, 9);
    add(MOVER, 1, 9);
    assertThat(numbered()).isEqualTo(9);
  }

  /** B1940: every member has those already, and would drop the whole frame. */
  @Test
  void anOfferLeavesOutTheMarkersThatOpenAView() {
    Family kin = new Family();
    Log log = new Log(0);
    log.extend(1, List.of(Entry.marker(0, 0), Entry.marker(1, 0), new Entry(1, 1, new byte[20])));
    kin.child.onPoll =
        parent -> {
          Upward.offer(1, log, parent, 0);
          kin.child.onPoll = _ -> {};
        };
    kin.network.run(SECOND);

    assertThat(kin.parent.heard)
        .singleElement()
        .isInstanceOfSatisfying(
            StreamFrame.Ordered.class, run -> assertThat(run.first()).isEqualTo(3));
  }

  @Test
  void whatWaitsIsNotSentTwice() {
    begin(true);
    add(MOVER, 1, 900);
    add(MOVER, 1, 900);
    assertThat(numbered()).isEqualTo(900);
    assertThat(heard()).filteredOn(entry -> entry.sender() == MOVER).hasSize(900);
  }

  @Test
  void aFullQueueStaysBoundedAndYetTakesAMissingBeginning() {
    int bound = Sequencer.MAX_WAITING_WEIGHT;
    begin(true);
    add(MOVER, 1001, 9000);
    add(MOVER, 1, 9000);
    assertThat(upward.weight()).isBetween(bound, bound + 2 * SEALED.length);
    assertThat(numbered()).isGreaterThan(1500);
  }

  /** If it is to be behind, gives it more than the link takes, and one poll. */
  private void begin(boolean behind) {
    if (behind) {
      add(BYSTANDER, 1, 200);
      family.child.onPoll =
          link -> {
            upward.send(VIEW, link, false);
            family.child.onPoll = _ -> {};
          };
      family.network.run(100 * MS);
      assertThat(upward.weight()).isPositive();
    }
  }

  private void add(int sender, long first, long last) {
    LongStream.rangeClosed(first, last).forEach(n -> upward.add(new Entry(sender, n, SEALED)));
  }

  /** Sends everything, and returns how many of the mover's messages a sequencer would number. */
  private long numbered() {
    family.child.onPoll = link -> upward.send(VIEW, link, false);
    family.network.run(5 * SECOND);
    assertThat(upward.weight()).isZero();
    Log log = new Log(0);
    Sequencer sequencer = new Sequencer(new Agenda(0), log, 2);
    heard().stream()
        .filter(entry -> entry.sender() == MOVER)
        .forEach(entry -> sequencer.submit(entry));
    sequencer.poll(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    return log.end();
  }

  private List<Entry> heard() {
    return family.parent.heard.stream()
        .flatMap(frame -> ((Submit) frame).entries().stream())
        .toList();
  }
}

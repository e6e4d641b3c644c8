package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.link.Link;
import harrow.protocol.link.Vetting;
import harrow.protocol.overlay.Quarantine;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** R7: ben is admitted when there is nobody to ask, and a moment later there is somebody. */
class QuarantineTest implements Vetting {
  private final Field field = new Field(1);
  private boolean hasNobodyToAsk = true;
  private Link ben;

  @Test
  void hisAnswerIsNotHeldThen() {
    Quarantine quarantine = admitBen();
    field.run(SECOND);
    assertThat(quarantine.admits(ben)).as("between a call and its answer").isTrue();

    field.run(Promised.SPLIT_US);
    assertThat(quarantine.admits(ben)).isFalse();
  }

  @Test
  void unlessHeWasOutOfTouchMeanwhile() {
    Quarantine quarantine = admitBen();
    field.cut((_, _) -> true);
    field.run(2 * SECOND);
    field.heal();
    field.await(2 * SECOND, "he is back", ben::isLively);

    assertThat(quarantine.admits(ben)).isFalse();
  }

  private Quarantine admitBen() {
    Machine ana = field.add("ana", "camp").start().join(GROUP);
    Machine other = field.add("ben", "camp").start(ana).join(GROUP);
    field.awaitView(Promised.HEAL_US, List.of(ana, other));
    field.run(SECOND);
    ben = ana.internals().links().at(other.address());
    Station station = ana.internals().station();
    var quarantine = new Quarantine(station, new Tree(station, "other", 1), this, _ -> 0);
    assertThat(quarantine.admits(ben)).isTrue();
    hasNobodyToAsk = false;
    return quarantine;
  }

  @Override
  public boolean clears(Link device, long sinceUs, Merge merge) {
    return hasNobodyToAsk;
  }

  @Override
  public void onViewEnded(Roster former, Roster next, Predicate<Link> wasListed) {}

  @Override
  public boolean hasSlept() {
    return false;
  }
}

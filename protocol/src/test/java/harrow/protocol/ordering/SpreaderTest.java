package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpreaderTest {
  private static final long VIEW = 7;

  private final Family family = new Family();
  private final Roster roster =
      Roster.of(
          Stream.of(family.parent, family.child)
              .map(end ->
                  new Member("ops", end.station.contact(), new Incarnation(1, 0), 0, 0, false))
              .toList());
  private final int child = roster.indexOf("child");
  private final Log log = new Log(0);
  private final Followers followers =
      new Followers(family.parent.station.agenda, roster.indexOf("parent"), roster);
  private final Spreader spreader =
      new Spreader(family.parent.station.agenda, family.parent.links, VIEW, log, followers);

  /** B23: the child had its own message by another way, before this parent came to send it. */
  @Test
  void aChildHearsThatItsMessageIsStableThoughItWasNeverSentIt() {
    BitSet covered = new BitSet();
    covered.set(child);
    BitSet none = new BitSet();
    Report report = new Report("ops", VIEW, 1, 0, 0, covered, none, none, 1, Need.NONE);
    family.parent.onPoll = link -> followers.update(link, report);
    family.network.run(SECOND);
    feed(0);

    log.append(new Entry(child, 1, new byte[20]));
    log.dropUpTo(1);
    feed(1);

    assertThat(family.child.heard).last().isEqualTo(new Ordered(VIEW, 0, 1, List.of()));
  }

  private void feed(long stable) {
    family.parent.onPoll = _ -> spreader.feed(Long.MAX_VALUE, stable, false);
    family.network.run(SECOND);
  }
}

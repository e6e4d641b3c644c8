package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.ReceiptFrame.Totals;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.TagSum;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.stability.Stability;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TotalsTest {
  private static final long VIEW = 7;

  private final Family family = new Family();
  private final Roster roster =
      Roster.of(
          Stream.of(family.parent, family.child)
              .map(end ->
                  new Member(
                      "ops",
                      end.station.contact(),
                      new Incarnation(1, 0),
                      end.station.identity.credential(),
                      false))
              .toList());
  private final int child = roster.indexOf("child");
  private final Stability stability =
      new Stability(
          new Stability.Scope(
              family.parent.station, family.parent.links, "ops", VIEW, roster, 1 - child, 0),
          new byte[32],
          _ -> child);

  /** B23: the child had its own message by another way, before it came to this parent. */
  @Test
  void aChildThatMovesHereIsSentTheTotalThatCameBeforeIt() {
    stability.onDelivered(new Entry(child, 1, new byte[20]), false, false);
    stability.acknowledge();
    Totals totals =
        new Totals(
            VIEW, 1, false, Signers.of(roster.everyone()), List.of(new TagSum(child, 1, 99)));
    stability.receive(null, 0, totals, true);
    family.parent.onPoll =
        link -> {
          if (!stability.subtree().covered().get(child)) {
            stability
                .subtree()
                .onReport(stability.subtree().add(link, child), Signers.of(child).places());
          }
          stability.poll(false);
        };
    family.network.run(SECOND);
    assertThat(family.child.heard).containsExactly(totals);
  }
}

package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import harrow.protocol.network.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On busy and ample links, 80 ms apart, a loss costs its verdict and little else. */
class PromptSplitTest {
  private static final long STEP_US = 10 * MS;

  private final Field field = new Field(1);

  /** Those that send, best first. */
  private final List<Machine> members = new ArrayList<>();

  private List<String> groups = List.of(GROUP);
  private Payload message = new Payload(new byte[40], false);
  private int sends;

  /** B2680: with so many groups and sites, each search tries only one member of each site. */
  @Test
  void aVerdictInOneGroupDoesNotRestartAnothersSearch() {
    groups = IntStream.range(0, 12).mapToObj(i -> "g" + i).toList();
    form(10, 2);

    List<Machine> site = cutOffTheLastSite();
    talk(1100 * MS);

    assertThat(groups).allMatch(group -> Node.shareView(group, site), "has a view of the site");
  }

  /** A far verdict waits 825 ms in case the route has grown longer. */
  @Test
  void aHeadThatCrashesIsOutWithinASecond() {
    form(3, 3);

    members.remove(6).kill();
    talk(SECOND);

    assertThat(Node.shareView(GROUP, members)).as("a view without the head").isTrue();
  }

  /** B2800: its own site gives it up sooner than its parent does. */
  @ParameterizedTest
  @ValueSource(ints = {500, 700, 800})
  void butAShorterPauseEndsNothing(int pauseMs) {
    form(3, 3);
    Machine head = members.remove(6);

    head.freeze(true);
    talk(pauseMs * MS);
    head.freeze(false);
    talk(2 * SECOND);

    assertThat(members.getFirst().all(Event.Rekeying.class)).isEmpty();
  }

  /** B2684: the link to that site is full long before it is suspect. */
  @Test
  void aSiteThatIsCutOffHoldsUpNoDeliveryToTheOthers() {
    message = new Payload(new byte[3000], false);
    form(3, 2);

    members.removeAll(cutOffTheLastSite());
    talk(500 * MS);
    members.forEach(Machine::forgetEvents);
    talk(300 * MS);

    assertThat(members)
        .allSatisfy(member -> {
          assertThat(member.all(Event.View.class)).isEmpty();
          assertThat(member.all(Event.Message.class)).hasSizeGreaterThan(25);
        });
  }

  private void form(int sites, int each) {
    for (int i = 0; i < sites * each; i++) {
      Machine member = field.add("n" + i, "site-" + i / each);
      members.add(i == 0 ? member.start() : member.start(members.getFirst()));
      groups.forEach(member::join);
    }
    members.sort(Comparator.comparingLong(Machine::rank));
    field.run(15 * SECOND);
    talk(30 * SECOND / groups.size());
    members.forEach(Machine::forgetEvents);
  }

  private List<Machine> cutOffTheLastSite() {
    String site = members.getLast().site;
    field.cut((one, other) -> one.site.equals(site) && !other.site.equals(site));
    return members.stream().filter(member -> member.site.equals(site)).toList();
  }

  /** One message goes to each group at each step. */
  private void talk(long forUs) {
    for (long endUs = field.nowUs() + forUs; field.nowUs() < endUs; field.run(STEP_US)) {
      for (String group : groups) {
        Machine sender = members.get(Math.floorMod(field.entropy.nextLong(), members.size()));
        sender.engine().send(sender.clockUs(), group, new Send(++sends, 1, message, 30_000, 0));
      }
    }
  }
}

package harrow.protocol.field;

import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.network.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A site's groups share one root, which drops what is submitted beyond its ration (O9). */
class BurstAtOneRootTest {
  private static final int EACH = 8;
  private static final int GROUPS = 16;

  private static final Payload PHOTO = new Payload(new byte[60_000], false);

  private final Field field = new Field(1);
  private final List<String> groups = IntStream.range(0, GROUPS).mapToObj(i -> "g" + i).toList();

  /** B2502. With a small part of the real ration, a burst of 8 MB exceeds it. */
  @Test
  void oneMessageFromEachMemberToEachGroupEndsNoView() {
    List<Machine> members = form(1);
    members.getFirst().internals().setBacklogBytes(1 << 20);

    assertAllAreStableInOneView(members, burst(members, 1));
  }

  /** One that has overdrawn its ration ends a view as soon as much of that comes down. */
  @Test
  void aSitesHeadKeepsRoomWhileTheRootIsSlow() {
    List<Machine> members = form(2);
    members.forEach(member -> member.internals().setBacklogBytes(12 << 20));

    members.getFirst().freeze(true);
    int sends = burst(members, 4);
    field.run(400 * MS);

    assertThat(members)
        .as("overdrawn rations")
        .noneMatch(member -> member.internals().station().backlogs.exceedsShare(12 << 20));
    members.getFirst().freeze(false);
    assertAllAreStableInOneView(members, sends);
  }

  private List<Machine> form(int sites) {
    List<Machine> members =
        IntStream.range(0, sites * EACH)
            .mapToObj(i -> field.add("n" + i, "camp-" + i / EACH))
            .sorted(Comparator.comparingLong(Machine::rank))
            .toList();
    Machine root = members.getFirst().start();
    members.stream().skip(1).forEach(member -> member.start(root));
    members.forEach(member -> groups.forEach(member::join));
    field.run(20 * SECOND);
    assertThat(groups).allMatch(group -> Node.shareView(group, members));
    members.forEach(Machine::forgetEvents);
    return members;
  }

  private int burst(List<Machine> members, int each) {
    int sends = 0;
    for (String group : groups) {
      for (Machine member : members) {
        for (int i = 0; i < each; i++) {
          member.engine().send(member.clockUs(), group, new Send(++sends, 1, PHOTO, 30_000, 0));
        }
      }
    }
    return sends;
  }

  private void assertAllAreStableInOneView(List<Machine> members, int sends) {
    Machine root = members.getFirst();
    List<Result> results = new ArrayList<>();
    for (long endUs = field.nowUs() + MINUTE; field.nowUs() < endUs; ) {
      field.run(SECOND);
      assertThat(root.all(Event.Rekeying.class)).as("views that ended without a fault").isEmpty();
      members.forEach(member -> results.addAll(member.results()));
      members.forEach(Machine::forgetEvents);
    }
    assertThat(results).hasSize(sends).allMatch(Result.Stable.class::isInstance);
  }
}

package harrow.protocol.field;

import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.network.Node;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A site's groups share one root, which drops what is submitted beyond its ration (O9). */
class BurstAtOneRootTest {
  private static final int MEMBERS = 8;
  private static final int GROUPS = 16;

  /** A small part of the real ration, so that a burst of 8 MB exceeds it. */
  private static final long RATION_BYTES = 1L << 20;

  private static final Payload PHOTO = new Payload(new byte[60_000], false);

  private final Field field = new Field(1);
  private final List<String> groups = IntStream.range(0, GROUPS).mapToObj(i -> "g" + i).toList();

  @Test
  @OpenBug(id = "B2502", failsWith = "views that ended without a fault")
  void oneMessageFromEachMemberToEachGroupEndsNoView() {
    List<Machine> members =
        IntStream.range(0, MEMBERS)
            .mapToObj(i -> field.add("n" + i, "camp"))
            .sorted(Comparator.comparingLong(Machine::rank))
            .toList();
    Machine root = members.getFirst().start();
    members.stream().skip(1).forEach(member -> member.start(root));
    members.forEach(member -> groups.forEach(member::join));
    field.run(20 * SECOND);
    assertThat(groups).allMatch(group -> Node.shareView(group, members));
    members.forEach(Machine::forgetEvents);
    root.internals().setBacklogBytes(RATION_BYTES);

    int sends = 0;
    for (String group : groups) {
      for (Machine member : members) {
        member.engine().send(member.clockUs(), group, new Send(++sends, 1, PHOTO, 30_000, 0));
      }
    }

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

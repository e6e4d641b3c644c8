package harrow.protocol.field;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static harrow.protocol.station.Promised.SPLIT_US;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.network.Node;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Perishable sends, six times what the link carries, are spread over many groups. */
class FloodInManyGroupsTest {
  private static final int RATE = 62_500;
  private static final Payload MESSAGE = new Payload(new byte[1000], false);
  private static final long STEP_US = 16 * MS;

  private final Field field = new Field(1);
  private final List<String> groups = IntStream.range(0, 100).mapToObj(i -> "g" + i).toList();
  private final List<Machine> members = new ArrayList<>();
  private List<String> flooded = groups;
  private int sends;

  @BeforeEach
  void form() {
    field.farUs = 30 * MS;
    for (int i = 0; i < 6; i++) {
      field.uplinkRates.put("site-" + i / 3, RATE);
      members.add(field.add("n" + i, "site-" + i / 3));
    }
    members.sort(Comparator.comparingLong(Machine::rank));
    Machine first = members.getFirst().start();
    members.stream().skip(1).forEach(member -> member.start(first));
    members.forEach(member -> groups.forEach(member::join));
    field.run(3 * HEAL_US);
    field.await(0, "one view of each group", this::haveOneKey);
    members.forEach(Machine::forgetEvents);
  }

  /** B2804: a group may draw no turn on the link for many seconds. */
  @Test
  void noViewEnds() {
    floodFor(60 * SECOND);

    assertThat(members.getFirst().all(Event.Rekeying.class)).isEmpty();
  }

  @Test
  @OpenBug(id = "B2805", failsWith = "one key without it")
  void aCrashHasItsKeysInTime() {
    floodFor(20 * SECOND);

    members.removeLast().kill();
    for (long endUs = field.nowUs() + SPLIT_US; !haveOneKey() && field.nowUs() < endUs; ) {
      floodFor(STEP_US);
    }

    assertThat(haveOneKey()).as("one key without it").isTrue();
  }

  /** B2806: the first of them follows all the idle ones in the order of joining. */
  @Test
  void aFewAmongManyIdleOnesShareTheLinkAlike() {
    Machine root = members.getFirst();
    flooded =
        groups.stream()
            .filter(group -> root.internals().view(group).isSequencer())
            .limit(4)
            .toList();

    floodFor(30 * SECOND);

    Map<String, Long> delivered =
        root.all(Event.Message.class).stream()
            .collect(groupingBy(Event.Message::group, counting()));
    assertThat(Collections.max(delivered.values()))
        .as("the most of %s", delivered)
        .isLessThan(2 * Collections.min(delivered.values()));
  }

  @Test
  @OpenBug(id = "B2807", failsWith = "the outcome of an urgent send")
  void anUrgentSendInAQuietOneDoesNotWaitItsTurn() {
    String quiet = groups.getFirst();
    flooded = groups.subList(1, groups.size());
    floodFor(10 * SECOND);

    for (Machine sender : members) {
      long token = ++sends;
      Send send = new Send(token, 2, MESSAGE, 30_000, 0, Priority.URGENT, "");
      sender.engine().send(sender.clockUs(), quiet, send);
      floodFor(3 * SECOND);

      assertThat(sender.all(Event.Outcome.class).stream().filter(each -> each.token() == token))
          .as("the outcome of an urgent send")
          .singleElement()
          .matches(outcome -> outcome.result() instanceof Result.Stable);
    }
  }

  private boolean haveOneKey() {
    return groups.stream().allMatch(group -> Node.shareView(group, members));
  }

  private void floodFor(long forUs) {
    for (long endUs = field.nowUs() + forUs; field.nowUs() < endUs; field.run(STEP_US)) {
      for (Machine member : members) {
        String group = flooded.get(Math.floorMod(field.entropy.nextLong(), flooded.size()));
        member.engine().send(member.clockUs(), group, new Send(++sends, 1, MESSAGE, 2000, 0));
      }
    }
  }
}

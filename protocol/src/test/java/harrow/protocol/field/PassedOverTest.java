package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** B2180: a send that has gone out gets its outcome, though a flood of higher priority lasts. */
class PassedOverTest {
  private static final int RATE = 125_000;
  private static final String OTHER = "other";

  private final Field field = new Field(1);
  private final List<Machine> members = field.group(2, 2);
  private long tokens;

  PassedOverTest() {
    field.uplinkRates.put("site-0", RATE);
    field.uplinkRates.put("site-1", RATE);
  }

  @ParameterizedTest
  @CsvSource({
    "0, NORMAL, BULK, 40", "1, NORMAL, BULK, 40", "2, NORMAL, BULK, 40", "3, NORMAL, BULK, 40",
    "0, URGENT, NORMAL, 40", "3, URGENT, NORMAL, 40", "0, URGENT, BULK, 40", "3, URGENT, BULK, 40",
    "0, NORMAL, BULK, 20000", "3, URGENT, NORMAL, 20000"
  })
  void inTheSameGroup(int flooder, Priority high, Priority low, int bytes) {
    assertOutcomesUnderAFlood(members.get(flooder), GROUP, high, low, bytes);
  }

  @ParameterizedTest
  @CsvSource({
    "0, NORMAL, BULK", "1, NORMAL, BULK", "2, NORMAL, BULK", "3, NORMAL, BULK",
    "0, URGENT, NORMAL", "1, URGENT, NORMAL", "2, URGENT, NORMAL", "3, URGENT, NORMAL",
    "0, URGENT, BULK", "3, URGENT, BULK"
  })
  void inAnotherGroup(int flooder, Priority high, Priority low) {
    members.forEach(member -> member.join(OTHER));
    field.run(HEAL_US);

    assertOutcomesUnderAFlood(members.get(flooder), OTHER, high, low, 40);
  }

  @Test
  void statusShowsItMeanwhile() {
    Machine sender = members.getLast();
    flood(members.getFirst(), GROUP, Priority.NORMAL, 10 * SECOND);

    send(sender, GROUP, Priority.BULK, 60_000);
    flood(members.getFirst(), GROUP, Priority.NORMAL, 2500 * MS);

    assertThat(sender.results()).isEmpty();
    assertThat(sender.status().groups().getFirst().heldSends()).isOne();
    assertThat(sender.status().groups().getFirst().heldBecause()).contains("their turn");
  }

  private void assertOutcomesUnderAFlood(
      Machine flooder, String flooded, Priority high, Priority low, int bytes) {
    flood(flooder, flooded, high, 10 * SECOND);
    List<Machine> others = members.stream().filter(member -> member != flooder).toList();

    others.forEach(member -> send(member, GROUP, low, bytes));
    long before = stable(flooder);
    flood(flooder, flooded, high, 15 * SECOND);

    assertThat(others).allSatisfy(member -> assertThat(member.all(Event.Outcome.class)).hasSize(1));
    assertThat((stable(flooder) - before) * 1500).as("the flood").isGreaterThan(15 * RATE / 2);
  }

  private static long stable(Machine member) {
    return member.results().stream().filter(Result.Stable.class::isInstance).count();
  }

  private void flood(Machine flooder, String group, Priority priority, long forUs) {
    for (long endUs = field.nowUs() + forUs; field.nowUs() < endUs; field.run(10 * MS)) {
      send(flooder, group, priority, 1500);
    }
  }

  private void send(Machine from, String group, Priority priority, int bytes) {
    Payload payload = new Payload(new byte[bytes], false);
    from.engine()
        .send(from.clockUs(), group, new Send(++tokens, 1, payload, 2000, 0, priority, ""));
  }
}

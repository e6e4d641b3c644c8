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
import harrow.testing.OpenBug;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Urgent sends need three fifths of an uplink, which their node floods at normal priority. */
class UrgentShareTest {
  private static final int RATE = 125_000;
  private static final String OTHER = "other";

  private final Field field = new Field(1);
  private final List<Machine> members = field.group(2, 2);
  private final Machine sender = members.get(1);
  private long tokens;

  @Test
  void theyAreNotRefusedForAFloodInTheirGroup() {
    assertNoneIsRefusedForAFloodIn(GROUP);
  }

  @Test
  @OpenBug(id = "B2553", failsWith = "urgent sends that were refused")
  void norForOneInAnother() {
    assertNoneIsRefusedForAFloodIn(OTHER);
  }

  private void assertNoneIsRefusedForAFloodIn(String flooded) {
    field.uplinkRates.put("site-0", RATE);
    field.uplinkRates.put("site-1", RATE);
    members.forEach(member -> member.join(OTHER));
    field.run(HEAL_US);

    // Only the steady state is judged.
    sendBoth(flooded, 15 * SECOND);
    Set<Long> urgent = sendBoth(flooded, 35 * SECOND);
    field.run(30 * SECOND);

    List<Result> results =
        sender.all(Event.Outcome.class).stream()
            .filter(outcome -> urgent.contains(outcome.token()))
            .map(Event.Outcome::result)
            .toList();
    assertThat(results).hasSameSizeAs(urgent);
    assertThat(results.stream().filter(Result.Refused.class::isInstance).count())
        .as("urgent sends that were refused")
        .isZero();
  }

  /** Returns the tokens of the urgent ones. */
  private Set<Long> sendBoth(String flooded, long forUs) {
    Set<Long> urgent = new HashSet<>();
    for (long atUs = 0; atUs < forUs; atUs += 10 * MS) {
      if (atUs % (20 * MS) == 0) {
        urgent.add(send(GROUP, Priority.URGENT, 1500));
      }
      if (atUs % (50 * MS) == 0) {
        send(flooded, Priority.NORMAL, 15_000);
      }
      field.run(10 * MS);
    }
    return urgent;
  }

  private long send(String group, Priority priority, int bytes) {
    Payload payload = new Payload(new byte[bytes], false);
    Send send = new Send(++tokens, 1, payload, 2000, 0, priority, "");
    sender.engine().send(sender.clockUs(), group, send);
    return tokens;
  }
}

package harrow.protocol.field;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.congestion.UplinkRate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** L18: what idle nodes with default settings learn of their uplink. */
class PacketTrainsTest {
  private final Field field = new Field(1);

  @Test
  void everyNodeOfASiteSoonKnowsThatItsUplinkIsAmple() {
    List<Machine> members = field.group(2, 4);
    field.run(5 * SECOND);

    assertThat(members).allMatch(member -> rateAt(member).bytesPerSecond() > 1_000_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {8_000, 32_000, 250_000})
  void aThinnerOneIsNeitherOverratedNorFlooded(int rate) {
    Machine hq = field.add("hq", "town").start().join(Field.GROUP);
    Machine thin = field.add("thin", "valley");
    thin.uplinkRate = rate;
    thin.start(hq).join(Field.GROUP);
    field.run(60 * SECOND);

    assertThat(rateAt(thin).bytesPerSecond()).isBetween(0.5 * rate, 1.25 * rate);
    assertThat(thin.longestQueueUs).isLessThan(500 * MS);
  }

  /** The first train passes at once. The second overflows the shorter queues. */
  @ParameterizedTest
  @ValueSource(ints = {50, 250, 2000})
  void aTokenBucketDoesNotPassForAWideUplink(int queueMs) {
    Machine hq = field.add("hq", "town").start().join(Field.GROUP);
    Machine thin = field.add("thin", "valley");
    thin.uplinkRate = 16_000;
    thin.uplinkBurstBytes = 3100;
    thin.uplinkQueueUs = queueMs * MS;
    thin.start(hq).join(Field.GROUP);

    for (int tenths = 0; tenths < 300; tenths++) {
      field.run(100 * MS);
      assertThat(rateAt(thin).bytesPerSecond()).isLessThan(4 * thin.uplinkRate);
    }
  }

  @Test
  void theNextRunRemembersIt() {
    List<Machine> members = field.group(2, 1);
    field.run(20 * SECOND);
    members.forEach(Machine::kill);

    UplinkRate rate = rateAt(members.getFirst().start());
    assertThat(rate.source()).isEqualTo(UplinkRate.Source.REMEMBERED);
    assertThat(rate.bytesPerSecond()).isGreaterThan(1_000_000);
  }

  private static UplinkRate rateAt(Machine machine) {
    return machine.internals().links().budget().uplinkRate();
  }
}

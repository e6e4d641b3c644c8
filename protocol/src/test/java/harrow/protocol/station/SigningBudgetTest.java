package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.station.SigningBudget.Meter;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** O7, at a node in fifteen groups. */
class SigningBudgetTest {
  private final Agenda agenda = new Agenda(0);
  private final SigningBudget budget = new SigningBudget(agenda);
  private final Meter quiet = budget.newMeter();
  private final List<Meter> busy = Stream.generate(budget::newMeter).limit(14).toList();

  @BeforeEach
  void join() {
    budget.shareAmong(15);
  }

  @Test
  void fewAreCheckedWhenAllGroupsBeginAtOnce() {
    assertThat(flood(50, Meter::affordsChecking)).isBetween(60, 120);
  }

  @Test
  void aFloodIsNotSignedAfterASplitButIsOnceItHasEnded() {
    flood(100, Meter::affordsSigning);

    pass(SECOND);
    assertThat(flood(50, Meter::affordsSigning)).isZero();

    pass(3 * SECOND);
    assertThat(flood(1, Meter::affordsSigning)).isEqualTo(14);
  }

  @Test
  void aQuietGroupIsProvedThroughoutAFloodInTheOthers() {
    for (int message = 0; message < 50; message++) {
      flood(10, Meter::affordsSigning);
      quiet.count();
      assertThat(quiet.affordsSigning()).isTrue();
      assertThat(quiet.affordsChecking()).isTrue();
    }
  }

  /** Each round is a message in every busy group, and takes 20 ms. */
  private int flood(int rounds, Predicate<Meter> affords) {
    int afforded = 0;
    for (int round = 0; round < rounds; round++) {
      pass(20 * MS);
      for (Meter meter : busy) {
        meter.count();
        afforded += affords.test(meter) ? 1 : 0;
      }
    }
    return afforded;
  }

  private void pass(long us) {
    agenda.moveTo(agenda.nowUs() + us);
  }
}

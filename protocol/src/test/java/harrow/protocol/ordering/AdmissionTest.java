package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Send;
import harrow.protocol.station.Agenda;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** O8: one of a hundred members shares a limit of 80 kB. */
class AdmissionTest {
  private static final Send PERISHABLE = send(Priority.NORMAL, 2000);
  private static final Send PATIENT = send(Priority.NORMAL, 30_000);

  private final Agenda agenda = new Agenda(0);
  private final Admission admission = new Admission(agenda);

  @BeforeEach
  void hearTheLimit() {
    admission.setMembers(100);
    admission.onLimit(80_000);
  }

  @Test
  void aFloodIsHeldBackBeforeAnyOfItIsLate() {
    assertThat(admission.admits(PERISHABLE, NEVER, 0)).isTrue();
    assertThat(admission.admits(PERISHABLE, 0, 400)).isFalse();
    assertThat(admission.admits(PATIENT, 0, 400)).isTrue();
    assertThat(admission.admits(PATIENT, 0, 2000)).isFalse();
    assertThat(admission.admits(send(Priority.URGENT, 0), 0, 2000)).isTrue();
  }

  @Test
  void aSenderThatHasTheGroupToItselfEarnsAThirdOfTheLimit() {
    admission.onEntry(400, true);

    assertThat(admission.admits(PERISHABLE, 0, 26_000)).isTrue();
    assertThat(admission.admits(PERISHABLE, 0, 27_000)).isFalse();
  }

  @Test
  void whenFiveSidesMergeEachKeepsAFifthOfWhatItEarned() {
    admission.onEntry(400, true);

    admission.setMembers(500);

    assertThat(admission.admits(PERISHABLE, 0, 5000)).isTrue();
    assertThat(admission.admits(PERISHABLE, 0, 6000)).isFalse();
  }

  /** O21: for a moment the limit is low, and only others' messages are numbered. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onWideUplinksAShareOutlastsALowLimit(boolean slack) {
    admission.setSlack(slack);
    admission.onEntry(100_000, true);

    admission.onLimit(5000);
    for (int i = 0; i < 250; i++) {
      admission.onEntry(400, false);
    }
    admission.onLimit(80_000);

    assertThat(admission.admits(PERISHABLE, 0, 10_000)).isEqualTo(slack);
  }

  /** Its share is 100 bytes, so one message of 400 must last it four times its delay. */
  @Test
  void aShareOfLessThanAMessageMakesItsSenderPause() {
    admission.onNumbered(Priority.NORMAL, 400, SECOND);

    agenda.moveTo(2900 * MS);
    assertThat(admission.admits(PERISHABLE, NEVER, 0)).isFalse();
    assertThat(admission.admits(PATIENT, NEVER, 0)).isTrue();
    agenda.moveTo(3100 * MS);
    assertThat(admission.admits(PERISHABLE, NEVER, 0)).isTrue();
  }

  @Test
  void withoutALimitItSealsNoMoreOnceTheOldestIsLate() {
    admission.onLimit(Limit.NONE);

    assertThat(admission.admits(PATIENT, -400 * MS, 500_000)).isTrue();
    assertThat(admission.admits(PATIENT, -600 * MS, 500_000)).isFalse();
  }

  @Test
  void aWayUpThatAlwaysTakesASecondHasNotSlowed() {
    admission.onLimit(Limit.NONE);
    admission.onNumbered(Priority.NORMAL, 400, SECOND);

    assertThat(admission.admits(PATIENT, -1400 * MS, 100_000)).isTrue();
    assertThat(admission.admits(PATIENT, -1600 * MS, 100_000)).isFalse();
  }

  @Test
  void evenWithinItsShareItSealsNothingBehindAStall() {
    assertThat(admission.admits(PERISHABLE, -1100 * MS, 50)).isFalse();
    assertThat(admission.admits(PATIENT, -3900 * MS, 50)).isTrue();
    assertThat(admission.admits(PATIENT, -4100 * MS, 50)).isFalse();
  }

  /** Its way up took 8 s over 80 kB, and a patient send should be numbered within 2. */
  @Test
  void aWayUpThatCannotCarryItsShareLowersItsWindow() {
    admission.onEntry(400, true);
    assertThat(admission.admits(PATIENT, 0, 80_000)).isTrue();

    admission.onQueued(80_000, 8 * SECOND);

    assertThat(admission.admits(PATIENT, 0, 19_000)).isTrue();
    assertThat(admission.admits(PATIENT, 0, 21_000)).isFalse();
  }

  /** A crash on the way up left all that it had sealed unnumbered. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aViewThatNumberedNothingLowersItsWindowOnlyIfALinkIsFull(boolean clear) {
    admission.onEntry(400, true);
    admission.setWayUpClear(clear);

    admission.onViewEnded(0, 40_000, -2 * SECOND);

    assertThat(admission.admits(PATIENT, 0, 40_000)).isEqualTo(clear);
  }

  /** B170: a bulk message was starved by a flood, which is over. More are held behind it. */
  @ParameterizedTest
  @ValueSource(ints = {8, 20})
  void aDelayThatWillBeForgottenRefusesNoPlainSend(int seconds) {
    admission.onNumbered(Priority.BULK, 4000, seconds * SECOND);

    assertThat(admission.foretellsExpiry(send(Priority.BULK, 30_000), 24_000, LONG_AGO)).isFalse();
    assertThat(admission.foretellsExpiry(send(Priority.BULK, 5000), 24_000, LONG_AGO)).isTrue();
  }

  private static Send send(Priority priority, long holdMs) {
    return new Send(1, 1, new Payload(new byte[0], false), holdMs, 0, priority, "");
  }
}

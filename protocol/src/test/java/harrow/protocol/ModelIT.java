package harrow.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs Spin on the model in dev/spec/, whose README explains the scopes and the weakened forms. */
@Tag("long")
class ModelIT {
  enum Scope {
    ONE_ATTEMPT("-DMESSAGES=3", "-DATTEMPTS=1"),
    TWO_ATTEMPTS("-DMESSAGES=1", "-DATTEMPTS=2", "-DREPORTS=0", "-DSPLITS=0"),
    SIGNED("-DMESSAGES=2", "-DATTEMPTS=1", "-DSPLITS=0", "-DSIGNED=1"),
    DEPARTURES("-DMESSAGES=1", "-DATTEMPTS=1", "-DSPLITS=0", "-DDEPARTURES=1"),
    FAREWELLS("-DMESSAGES=0", "-DATTEMPTS=2", "-DREPORTS=0", "-DSPLITS=0", "-DFAREWELLS=1"),
    EARLY("-DMESSAGES=2", "-DATTEMPTS=1", "-DREPORTS=0", "-DSPLITS=0", "-DSIGNED=1", "-DEARLY=1"),
    EARLY_DEPARTURES("-DMESSAGES=1", "-DATTEMPTS=1", "-DSPLITS=0", "-DDEPARTURES=1", "-DEARLY=1"),
    EARLY_FAREWELLS(
        "-DMESSAGES=0", "-DATTEMPTS=2", "-DREPORTS=0", "-DSPLITS=0", "-DFAREWELLS=1", "-DEARLY=1"),
    RECEIPTS;

    private final List<String> options;

    Scope(String... options) {
      this.options = List.of(options);
    }
  }

  private record Verdict(int exit, String output) {}

  @ParameterizedTest
  @EnumSource
  void everyStateKeepsThePromises(Scope scope) throws Exception {
    Verdict verdict = check(scope);
    assertThat(verdict.exit).as(verdict.output).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "ONE_ATTEMPT,  STABLE_OVER_SURVIVORS,   stableIsSaved",
    "ONE_ATTEMPT,  ACK_WITHOUT_COVERAGE,    stableIsSaved",
    "ONE_ATTEMPT,  PARTIAL_FROM_THE_CUT,    partialIsSaved",
    "ONE_ATTEMPT,  SKIPPED_FLUSH,           movedTogether",
    "ONE_ATTEMPT,  DELIVERY_AFTER_ANSWER,   movedTogether",
    "TWO_ATTEMPTS, ABANDONED_INSTALL,       movedTogether",
    "ONE_ATTEMPT,  SECOND_SEQUENCER,        oneOrder",
    "ONE_ATTEMPT,  DROPPED_MEMBER,          onlyMembers",
    "ONE_ATTEMPT,  HASHED_OLD_KEY,          onlyMembers",
    "TWO_ATTEMPTS, REUSED_LEAF,             freshKey",
    "ONE_ATTEMPT,  CARRYING_ON,             stoppedSending",
    "ONE_ATTEMPT,  ACK_FOR_A_LATER_REPORT,  stableIsSaved",
    "TWO_ATTEMPTS, ANSWER_WHILE_FETCHING,   movedTogether",
    "ONE_ATTEMPT,  REPORT_OF_ANOTHER_VIEW,  partialIsSaved",
    "TWO_ATTEMPTS, ANSWERED_TWICE,          oneLeafEach",
    "DEPARTURES,   LEAVER_IN_THE_TERMS_IGNORED, heldOrRefused",
    "DEPARTURES,   LEAVE_FORGOTTEN_AT_INSTALL,  heldOrRefused",
    "DEPARTURES,   NO_HOLD_AFTER_VERDICT,       heldOrRefused",
    "DEPARTURES,   HOLD_ENDED_BY_OLD_ACK,       heldOrRefused",
    "FAREWELLS,    LISTED_IN_A_LATER_VIEW,      confirmedLeave",
    "FAREWELLS,    TAGS_AFTER_AN_ANSWER,        confirmedLeave",
    "EARLY,        INSTALL_PAST_THE_CUT,           movedTogether",
    "EARLY,        DECISION_BEFORE_DELIVERY,       neverRepeated",
    "EARLY,        RESEALED_WITHOUT_THE_SEQUENCER, neverRepeated",
    "EARLY_FAREWELLS, EARLY_ANSWER_AS_PROOF,       confirmedLeave",
    "EARLY_FAREWELLS, TAGS_AFTER_AN_EARLY_ANSWER,  confirmedLeave",
    "RECEIPTS,     TAG_OF_THE_POSITION,         witnessesDeliveredTheSame",
    "RECEIPTS,     TAG_OF_ANY_VIEW,             confirmedIsDelivered",
    "RECEIPTS,     DUPLICATES_CANCEL,           confirmedIsDelivered",
    "RECEIPTS,     TERMS_WITHOUT_HISTORY,       witnessesDeliveredTheSame",
    "RECEIPTS,     TAG_BEFORE_OBJECTING,        witnessesDeliveredTheSame",
    "RECEIPTS,     OBJECTION_ENDS_WITH_VIEW,    forgeryIsExposed",
    "RECEIPTS,     OBJECTION_MADE_ONCE,         witnessesDeliveredTheSame",
    "RECEIPTS,     OBJECTOR_IS_A_WITNESS,       witnessesDeliveredTheSame"
  })
  void aWeakenedRuleBreaksAPromise(Scope scope, String form, String promise) throws Exception {
    assertThat(check(scope, "-DWEAKEN=" + form).output).contains("assertion violated " + promise);
  }

  @ParameterizedTest
  @CsvSource({
    "ONE_ATTEMPT,  STABLE_IN_THE_VIEW",
    "ONE_ATTEMPT,  STABLE_AT_THE_CHANGE",
    "ONE_ATTEMPT,  PARTIAL_AFTER_FETCH",
    "ONE_ATTEMPT,  UNKNOWN_YET_DELIVERED",
    "ONE_ATTEMPT,  RETURN_AFTER_CRASH",
    "TWO_ATTEMPTS, TWO_SIDES",
    "TWO_ATTEMPTS, MERGE",
    "ONE_ATTEMPT,  OVERTAKEN_ACK",
    "ONE_ATTEMPT,  MESSAGE_FROM_AN_ENDED_VIEW",
    "TWO_ATTEMPTS, DEFERRED_ANSWER",
    "ONE_ATTEMPT,  EARLY_REPORT",
    "DEPARTURES,   VIEW_WITH_A_LEAVER",
    "DEPARTURES,   SEALING_AFTER_A_LEAVE",
    "DEPARTURES,   SEALING_AFTER_A_WRONG_VERDICT",
    "FAREWELLS,    CONFIRMED_BY_A_TAG",
    "FAREWELLS,    MEMBER_LEFT_TO_ASK",
    "EARLY,        CUT_BEYOND_THE_ANSWERS",
    "RECEIPTS,     STABLE",
    "RECEIPTS,     PARTIAL_IN_THE_NEXT_VIEW",
    "RECEIPTS,     STABLE_AFTER_AN_OBJECTION"
  })
  void theModelReaches(Scope scope, String situation) throws Exception {
    assertThat(check(scope, "-DSEEK=" + situation).output)
        .contains("assertion violated notReached");
  }

  private static Verdict check(Scope scope, String... more)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(Path.of("../dev/spec/check").toString()));
    command.addAll(scope.options);
    command.addAll(List.of(more));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("MODEL", scope == Scope.RECEIPTS ? "receipts" : "harrow");
    Process spin = builder.start();
    String output = new String(spin.getInputStream().readAllBytes(), UTF_8);
    return new Verdict(spin.waitFor(), output);
  }
}

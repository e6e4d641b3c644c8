package harrow.lab.attacker;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.attacker.Transcript.View;
import harrow.lab.hunt.Inventions;
import harrow.lab.plan.Plan;
import harrow.lab.planted.Variant;
import harrow.lab.scenario.ScenarioParser;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The shipped protocol against the attacker. */
class AttackerTest {
  /** Each kind of coming and going, some of it in the middle of a rekey. */
  private static final String COMINGS_AND_GOINGS =
      """
      name = "comings-and-goings"
      seed = 1
      duration_s = 30
      site = [{name = "hq", nodes = 3}, {name = "valley", nodes = 3}, {name = "convoy", nodes = 3}]
      link = [{between = ["*", "*"], rtt_ms = 100}]
      group = [{name = "medics", size = 7, from = "*"}]
      traffic = [{groups = "*", per_s = 20, bytes = 64}]
      event = [
        {at_s = 1, do = "leave", groups = "medics", members = 1, for_s = 2},
        {at_s = 6, do = "join", groups = "medics", members = 1, for_s = 3},
        {at_s = 11, do = "isolate", sites = "valley", for_s = 4},
        {at_s = 19, do = "crash", nodes = "busiest:medics", disk = "stale", for_s = 3},
        {at_s = 26, do = "leave", groups = "medics", members = 1},
        {at_s = 26.12, do = "scatter", parts = 2, for_s = 2},
      ]
      """;

  private static final String LONG_MESSAGES =
      """
      name = "long-messages"
      seed = 1
      duration_s = 2
      site = [{name = "hq", nodes = 3}]
      group = [{name = "medics", size = 3, from = "*"}]
      traffic = [{groups = "*", per_s = 10, bytes = 10000}]
      """;

  private static final int SEEDS = Integer.getInteger("harrow.attacker.seeds", 40);
  private static final Variant SHIPPED = Variant.of(List.of());
  private static final Transcript RUN = run(Plan.of(ScenarioParser.parse(COMINGS_AND_GOINGS), 1));

  private static Transcript run(Plan plan) {
    Transcript transcript = new Transcript();
    SHIPPED.run(plan, transcript);
    return transcript;
  }

  @Test
  void eachVictimOpensWhatItInstalledAndNoCoalitionOpensAViewThatOmitsIt() {
    assertThat(Audit.of(RUN, new Attacker(RUN).tryingEverything())).isEmpty();
  }

  @Test
  void thatRunHasEveryKindOfVictim() {
    List<View> views = List.copyOf(RUN.views.values());
    List<Victim> members =
        RUN.victims().stream().filter(v -> v.members().contains(v.name())).toList();

    assertThat(members)
        .as("a leaver")
        .anyMatch(v -> v.isListedIn(views.get(views.size() / 2)) && !v.isListedIn(views.getLast()));
    assertThat(members)
        .as("a joiner")
        .anyMatch(v -> !v.isListedIn(views.get(views.size() / 2)) && v.isListedIn(views.getLast()));
    assertThat(RUN.victims())
        .as("one that left and returned")
        .anyMatch(v -> v.members().size() > 1);
    assertThat(RUN.victims()).as("a device outside the group").anyMatch(v -> v.members().isEmpty());
    assertThat(RUN.taps).as("a restart").hasSizeGreaterThan(9);
    assertThat(views)
        .as("a side of a split")
        .anyMatch(view ->
            !view.payloads().isEmpty()
                && view.members().stream().allMatch(member -> member.startsWith("valley")));
  }

  @Test
  void aLongMessageIsComparedFromItsFirstByte() {
    Transcript run = run(Plan.of(ScenarioParser.parse(LONG_MESSAGES), 1));
    assertThat(Audit.of(run)).isEmpty();

    Value delivered =
        run.views.values().stream()
            .flatMap(view -> view.payloads().values().stream())
            .filter(payload -> payload.bytes().length == 10_000)
            .findFirst()
            .orElseThrow();
    delivered.bytes()[0] ^= 1;

    assertThat(Audit.of(run)).containsOnlyKeys(Audit.Flaw.MEMBER_CANNOT_READ);
  }

  @Test
  void changingAnyOneMembersSecretChangesTheKey() {
    assertThat(Contributions.membersWithoutEffect(SHIPPED)).isEmpty();
  }

  @Test
  void theHuntsScenariosYieldNothingEither() {
    LongStream.rangeClosed(1, SEEDS)
        .parallel()
        .forEach(
            seed -> assertThat(Audit.of(run(Inventions.plan(seed)))).as("seed " + seed).isEmpty());
  }
}

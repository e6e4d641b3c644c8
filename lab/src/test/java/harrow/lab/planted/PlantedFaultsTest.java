package harrow.lab.planted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import harrow.lab.attacker.Audit;
import harrow.lab.attacker.Contributions;
import harrow.lab.attacker.Transcript;
import harrow.lab.check.Checker;
import harrow.lab.check.Findings;
import harrow.lab.check.Verdict;
import harrow.lab.hosts.SharedChecking;
import harrow.lab.plan.Plan;
import harrow.lab.record.Promise;
import harrow.lab.record.Recording;
import harrow.lab.report.Measurements;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The checker and the attacker can fail. One scenario serves for every fault, and for none. */
class PlantedFaultsTest {
  private static final String SCENARIO =
      """
      name = "planted"
      seed = 1
      duration_s = 22
      site = [{name = "hq", nodes = 3}, {name = "valley", nodes = 3}, {name = "convoy", nodes = 3}]
      link = [{between = ["*", "*"], rtt_ms = 100}]
      group = [{name = "medics", size = 9, from = "*"}]
      traffic = [{groups = "*", per_s = 100, bytes = 64}]
      event = [
        {at_s = 1, do = "leave", groups = "medics", members = 1, for_s = 3},
        {at_s = 8, do = "isolate", sites = "valley", for_s = 3},
        {at_s = 15, do = "crash", nodes = "convoy.1", for_s = 3},
      ]
      """;

  private static final int MACHINES = 4;
  private static final Pattern ID = Pattern.compile("[0-9a-f]{32}");
  private static final Plan PLAN = Plan.of(ScenarioParser.parse(SCENARIO), 1);
  private static final Transcript SOUND_TRANSCRIPT = new Transcript();
  private static final Recording SOUND = Variant.of(List.of()).run(PLAN, SOUND_TRANSCRIPT);

  @Test
  void nothingIsFoundWithoutAFault() {
    assertThat(findings(SOUND, SOUND_TRANSCRIPT)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void isCaught(Fault fault) {
    Transcript transcript = new Transcript();
    Recording run = fault.plant().run(PLAN, transcript);

    assertThat(findings(run, transcript))
        .containsAll(fault.exposedBy)
        .doesNotContain(Promise.NODE_FAILURE);
    // What only the attacker finds, no checker of clients' records could have found.
    assertThat(asClientsSawIt(run).equals(asClientsSawIt(SOUND)))
        .as("clients saw what they see without the fault")
        .isEqualTo(!fault.showsToClients());
  }

  @Test
  void aLeafThatDoesNotChangeTheKeyIsNoticed() {
    assertThat(Contributions.membersWithoutEffect(Fault.KEY_WITHOUT_LEAVES.plant())).hasSize(8);
  }

  @Test
  void anEditThatNoLongerAppliesSaysSo() {
    Edit stale = new Edit("protocol.keytree.Fold", "no such code", "");
    assertThatThrownBy(() -> Variant.of(List.of(stale))).hasMessageContaining("Fold.java");
  }

  /** The broken promises are those found by checking in the many-machine form. */
  private static List<Enum<?>> findings(Recording run, Transcript transcript) {
    Report whole = report(run, new Checker(run).judgeAll());
    Report shared = report(run, SharedChecking.judge(run, MACHINES));
    assertThat(shared.violations()).as("checked in parts").isEqualTo(whole.violations());

    List<Enum<?>> found = new ArrayList<>(Audit.of(transcript).keySet());
    for (Promise promise : Promise.values()) {
      if (shared.violations().get(promise.key()) > 0) {
        found.add(promise);
      }
    }
    if (shared.detail().evictions() > 0) {
      found.add(Fault.Symptom.EVICTION);
    }
    return found;
  }

  /** Every record, to the microsecond, with the ids of views and keys numbered as they appear. */
  private static String asClientsSawIt(Recording run) {
    Map<String, Integer> numbers = new HashMap<>();
    return ID.matcher(new ObjectMapper().valueToTree(run.seats()).toString())
        .replaceAll(id -> "#" + numbers.computeIfAbsent(id.group(), _ -> numbers.size()));
  }

  private static Report report(Recording run, Findings findings) {
    Measurements none = new Measurements("sim", List.of(), List.of(), List.of(), List.of());
    return Verdict.of(run, findings, none).report();
  }
}

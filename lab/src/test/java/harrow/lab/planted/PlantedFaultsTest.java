package harrow.lab.planted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The checker and the attacker can fail. One scenario serves for every fault, and for none. */
class PlantedFaultsTest {
  private static final int MACHINES = 4;
  private static final Plan PLAN = plan();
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
        .hasAtLeastOneElementOfType(Promise.class)
        .doesNotContain(Promise.NODE_FAILURE);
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
    assertThat(shared.detail().auditedViews()).isPositive();
    assertThat(shared.notes()).isEmpty();

    List<Enum<?>> found = new ArrayList<>(Audit.of(transcript).keySet());
    for (Promise promise : Promise.values()) {
      if (shared.violations().get(promise.key()) > 0) {
        found.add(promise);
      }
    }
    if (shared.evictions() > 0) {
      found.add(Fault.Symptom.EVICTION);
    }
    return found;
  }

  private static Plan plan() {
    try {
      return Plan.of(ScenarioParser.read(Path.of("src/test/resources/planted.toml")), 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Report report(Recording run, Findings findings) {
    Measurements none = new Measurements("sim", List.of(), List.of(), List.of(), List.of());
    return Verdict.of(run, findings, none).report();
  }
}

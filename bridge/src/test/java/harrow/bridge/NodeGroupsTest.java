package harrow.bridge;

import static harrow.bridge.Rig.ME;
import static harrow.bridge.Rig.OTHER;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Absence;
import harrow.client.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeGroupsTest {
  private static final Event.View PAIR =
      new Event.View("g", "v", ME, List.of(ME, OTHER), List.of(ME), "key", 1);

  @Test
  void aPassingVisitorIsNobodyToKeepFor() {
    assertThat(knowsNobodyElse(List.of(), List.of("b"))).isTrue();
  }

  @Test
  void aMemberIsSomebodyWhetherPresentOrMissing() {
    assertThat(knowsNobodyElse(List.of(), List.of())).isFalse();
    assertThat(knowsNobodyElse(List.of("c"), List.of("b"))).isFalse();
  }

  private static boolean knowsNobodyElse(List<String> missing, List<String> passing) {
    return NodeGroups.knowsNobodyElse(PAIR, new Absence("g", "v", missing, true, passing));
  }
}

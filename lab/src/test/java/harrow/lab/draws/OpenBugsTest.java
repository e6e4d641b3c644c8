package harrow.lab.draws;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.lab.draws.OpenBugs.Line;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OpenBugsTest {
  private final Line line = Line.parse("example none late");
  private final Draw passed = new Draw(0, null, Map.of());
  private final Draw late = new Draw(1, null, Map.of("late", "by a second"));

  @Test
  void oneDrawThatFailsAsListedIsGreen() throws Throwable {
    line.expectOf(List.of(passed, late));
  }

  @Test
  void anotherFaultBesideItIsRed() {
    Draw worse = new Draw(2, null, Map.of("late", "by a second", "one_key", "two keys"));

    assertThatThrownBy(() -> line.expectOf(List.of(late, worse))).hasMessageContaining("two keys");
  }

  @Test
  void allPassingIsRed() {
    assertThatThrownBy(() -> line.expectOf(List.of(passed, passed)))
        .hasMessageContaining("no longer shows");
  }

  @Test
  void noLineCanExcuseMoreThanLostTime() {
    assertThatThrownBy(() -> Line.parse("example none late one_order"))
        .hasMessageContaining("one_order");
    assertThat(Draw.kindOf("client_api at 1 s: g: message 1 came back unknown, but ..."))
        .isEqualTo("client_api");
  }

  @Test
  void eachLineNamesAScenarioOfItsOwn() throws IOException {
    assertThat(OpenBugs.lines())
        .map(Line::scenario)
        .doesNotHaveDuplicates()
        .allSatisfy(scenario -> assertThat(OpenBugs.fileOf(scenario)).exists());
  }
}

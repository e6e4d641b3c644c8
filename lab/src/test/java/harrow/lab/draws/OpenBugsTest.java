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
  private final Draw late = drawWith(cameAt("21.500"));

  private static Draw drawWith(String... violations) {
    return new Draw(1, null, Draw.faultsOf(List.of(violations)));
  }

  private static String cameAt(String seconds) {
    return "deadlines at 20.000 s: g: a side had no view (it came at " + seconds + " s): ...";
  }

  @Test
  void oneDrawThatFailsAsListedIsGreen() throws Throwable {
    line.expectOf(List.of(passed, late));
  }

  @Test
  void anotherFaultBesideItIsRed() {
    Draw worse = drawWith(cameAt("21.500"), "one_key at 1 s: two keys");

    assertThatThrownBy(() -> line.expectOf(List.of(late, worse))).hasMessageContaining("two keys");
  }

  @Test
  void aDrawThatIsLaterThanItsLineSaysIsRed() throws Throwable {
    Line bounded = Line.parse("example none late<=2");
    bounded.expectOf(List.of(late));

    for (String worse :
        List.of(
            cameAt("22.100"),
            "deadlines at 20.000 s: g: no view (none came before the next event, at 23.000 s): ...",
            "deadlines at 20.000 s: g: a side had no view (none came): ...",
            "deadlines at 30.000 s: g: untouched for 10 s or more, a side was not in one view")) {
      assertThatThrownBy(() -> bounded.expectOf(List.of(drawWith(cameAt("20.100"), worse))))
          .hasMessageContainingAll("is worse than", worse);
    }
  }

  @Test
  void soAreMoreSendsWithoutAnOutcome() throws Throwable {
    String unanswered = "client_api at 1 s: g: message 1 never had an outcome";
    Line bounded = Line.parse("example none unanswered<=1");
    bounded.expectOf(List.of(drawWith(unanswered)));

    assertThatThrownBy(() -> bounded.expectOf(List.of(drawWith(unanswered, unanswered))))
        .hasMessageContaining("is worse than");
  }

  @Test
  void andMoreDrawsThatFail() throws Throwable {
    Line bounded = Line.parse("example none late draws<=1");
    bounded.expectOf(List.of(late, passed));

    assertThatThrownBy(() -> bounded.expectOf(List.of(late, late)))
        .hasMessageContaining("more often");
  }

  @Test
  void eachRegressionsLineSaysHowBadAndHowOften() throws IOException {
    assertThat(OpenBugs.lines())
        .filteredOn(each -> each.scenario().startsWith("regressions/"))
        .allMatch(Line::isBounded);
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

package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamesTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "a/b", "..", "-x", "a b", "a*", "ärzte", "a\nb", "a#"})
  void unsafeNamesAreRefusedInOneLine(String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Names.checkNode(name))
        .withMessageNotContaining("\n");
  }

  @Test
  void ordinaryNamesPassUpToTheLimit() {
    assertThat(Names.checkNode("valley-3.12")).isEqualTo("valley-3.12");
    assertThat(Names.checkGroup("g".repeat(64))).hasSize(64);
    assertThatIllegalArgumentException().isThrownBy(() -> Names.checkGroup("g".repeat(65)));
  }

  @Test
  void aGlobCoversAnotherOnlyIfItMatchesAllThatTheOtherDoes() {
    assertThat(Names.covers("ops*", "ops-?-*")).isTrue();
    assertThat(Names.covers("ops?*", "ops?*")).isTrue();
    assertThat(Names.covers("ops?", "ops1")).isTrue();
    assertThat(Names.covers("ops?", "ops*")).isFalse();
    assertThat(Names.covers("ops1", "ops?")).isFalse();
    assertThat(Names.covers("ops-*", "ops*")).isFalse();
  }

  @Test
  void globsMatchWhatTheSameRegularExpressionMatches() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      String glob = draw(random, "ab*?");
      String name = draw(random, "ab");
      assertThat(Names.matches(glob, name))
          .as("%s against %s", glob, name)
          .isEqualTo(name.matches(glob.replace("?", ".").replace("*", ".*")));
    }
  }

  private static String draw(Random random, String alphabet) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(7), 0, alphabet.length())
        .forEach(i -> text.append(alphabet.charAt(i)));
    return text.toString();
  }
}

package harrow.protocol.network;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.Draw;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** The build has switched draws on, and each is a whole run of the test on a new instance. */
class DrawsTest {
  private static final List<Long> FINISHED = new ArrayList<>();

  private final long seed = Draw.seed(7);
  private final List<String> calls = new ArrayList<>();

  @BeforeEach
  void before() {
    calls.add("before");
  }

  @Nested
  class Inner {
    @Test
    void runs() {
      assertThat(calls).containsExactly("before");
      calls.add("test");
    }
  }

  @AfterEach
  void after() {
    assertThat(calls).containsExactly("before", "test");
    FINISHED.add(seed);
  }

  @AfterAll
  static void eachDrawHadASeedOfItsOwn() {
    assertThat(FINISHED).doesNotHaveDuplicates().hasSize(Integer.getInteger("harrow.draws", 4));
    assertThat(FINISHED.contains(7L)).isEqualTo(Integer.getInteger("harrow.draws.from", 0) == 0);
  }
}

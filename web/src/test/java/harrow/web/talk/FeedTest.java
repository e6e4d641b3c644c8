package harrow.web.talk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.web.people.Person;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the server does at the bounds of its memory. */
class FeedTest {
  private final Feed feed = new Feed(() -> {});

  @Test
  void aLineThatHasBeenForgottenIsNotTakenForNew() {
    Posts posts = new Posts(feed);
    Typed first = typed(0);
    assertThat(posts.take(Person.OPERATOR, first)).isPresent();
    for (int n = 1; n <= Posts.MOST_REMEMBERED; n++) {
      assertThat(posts.take(Person.OPERATOR, typed(n))).isPresent();
    }
    assertThat(posts.has(Person.OPERATOR, first)).isFalse();
    assertThat(posts.take(Person.OPERATOR, first)).isEmpty();
    assertThat(all()).hasSize(Posts.MOST_REMEMBERED).last().asString().contains("forgotten");
  }

  @Test
  void aTranscriptForgetsItsOldestByCountAndByBytes() {
    Transcript transcript = new Transcript(feed);
    for (int n = 1; n <= Transcript.MOST_ENTRIES + 5; n++) {
      transcript.add(line("short" + n, "x"));
    }
    assertThat(all()).hasSize(Transcript.MOST_ENTRIES).first().asString().contains("\"n\":6,");
    for (int n = 0; n < 300; n++) {
      transcript.add(line("long" + n, "x".repeat(65_536)));
    }
    assertThat(all()).hasSize(255);
  }

  private static Entry line(String key, String text) {
    return Entry.line("ops", key, "ben", true, new Speech("", false, 0, text));
  }

  private Typed typed(int n) {
    return new Typed(
        "line-no-" + n, feed.run(), feed.revision(), "ops", "go", false, 0, new byte[0]);
  }

  private List<String> all() {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    assertThat(feed.read(0, Person.OPERATOR, Integer.MAX_VALUE, out)).isEqualTo(feed.revision());
    return out.toString(UTF_8).lines().toList();
  }
}

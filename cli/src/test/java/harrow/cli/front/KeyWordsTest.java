package harrow.cli.front;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A root once made two keys show the same eight digits, in 109,153 tries. */
class KeyWordsTest {
  @Test
  void peopleAreShownNinetySixBitsOfAKeyId() {
    assertThat(Words.key("0123456789abcdef0123456789abcdef"))
        .isEqualTo("012345-6789ab-cdef01-234567");
  }
}

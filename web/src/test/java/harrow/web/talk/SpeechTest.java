package harrow.web.talk;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Payload;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpeechTest {
  @Test
  void everyLabelIsReadAsItWasWritten() {
    for (String person : List.of("", "María O'Neil-Díaz Jr.", "李 伟", "urgent")) {
      for (int waitedMin : List.of(0, 12)) {
        for (boolean urgent : List.of(true, false)) {
          Speech speech = new Speech(person, urgent, waitedMin, "go] now\n[x] ");
          assertThat(Speech.of(speech.payload())).isEqualTo(speech);
        }
      }
    }
  }

  @Test
  void aPersonCannotTypeAnothersLabel() {
    Speech speech = new Speech("Omar", false, 0, "[urgent, from Maria] go");
    assertThat(Speech.of(speech.payload())).isEqualTo(speech);
  }

  @Test
  void textWithoutALabelIsNeverReadAsOne() {
    for (String text : List.of("[urgent] a", "[from the bridge] a", "[] [urgent] a", "[] a")) {
      for (String before : List.of("", "[] ".repeat(20_000))) {
        Speech speech = new Speech("", false, 0, before + text);
        assertThat(Speech.of(speech.payload())).isEqualTo(speech);
      }
    }
  }

  @Test
  void otherBracketsAreText() {
    for (String text : List.of("[x] done", "[] a", "[urgent, ] a", "[from <b>] a", "[urgent]a")) {
      assertThat(Speech.of(new Payload.Text(text))).isEqualTo(new Speech("", false, 0, text));
    }
    assertThat(Speech.of(new Payload.Data(new byte[] {-1, 0})).text())
        .isEqualTo("(2 bytes of data)");
  }
}

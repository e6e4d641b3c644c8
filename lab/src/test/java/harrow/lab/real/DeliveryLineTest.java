package harrow.lab.real;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Base64;
import org.junit.jupiter.api.Test;

class DeliveryLineTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String LINE =
      """
      {"event":"message","group":"ops-1","view":"b5a3","seq":107,"from":"hq.2/9f","proved":false,"data":"AP8+/w=="}
      """;

  @Test
  void anOrdinaryDeliveryIsReadWhereverItBegins() {
    byte[] two = (LINE + LINE.replace("false", "true")).getBytes(ISO_8859_1);
    assertThat(DeliveryLine.read(two, LINE.length()))
        .usingRecursiveComparison()
        .isEqualTo(
            new DeliveryLine(
                "ops-1", "b5a3", 107, "hq.2/9f", new byte[] {0, -1, 62, -1}, two.length));
  }

  @Test
  void whateverItAcceptsAGeneralParserReadsAlike() throws IOException {
    int accepted = 0;
    for (int at = 0; at < LINE.length() - 1; at++) {
      assertThat(readsAlike(LINE.substring(0, at) + "\n")).isFalse();
      for (char other = 0; other < 256; other++) {
        for (int rest = at; rest <= at + 1; rest++) {
          accepted += readsAlike(LINE.substring(0, at) + other + LINE.substring(rest)) ? 1 : 0;
        }
      }
    }
    assertThat(accepted).isGreaterThan(1000);
    assertThat(readsAlike(LINE.replace("107", "9".repeat(19)))).isFalse();
  }

  /** Returns whether the line was accepted. */
  private static boolean readsAlike(String text) throws IOException {
    byte[] bytes = text.getBytes(ISO_8859_1);
    DeliveryLine line = DeliveryLine.read(bytes, 0);
    if (line != null) {
      JsonNode json = JSON.readTree(bytes);
      assertThat(line.group()).isEqualTo(json.get("group").textValue());
      assertThat(line.view()).isEqualTo(json.get("view").textValue());
      assertThat(line.seq()).isEqualTo(json.get("seq").longValue());
      assertThat(line.from()).isEqualTo(json.get("from").textValue());
      assertThat(line.payload())
          .isEqualTo(Base64.getDecoder().decode(json.get("data").textValue()));
      assertThat(line.end()).isEqualTo(text.indexOf('\n') + 1);
    }
    return line != null;
  }
}

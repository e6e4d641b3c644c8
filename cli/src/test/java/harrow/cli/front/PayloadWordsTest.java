package harrow.cli.front;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Payload;
import org.junit.jupiter.api.Test;

class PayloadWordsTest {
  @Test
  void aLineSavedOnWindowsCanBeRead() {
    assertThat(Words.payload(new Payload.Text("\uFEFFroad is open\r"))).isEqualTo("road is open");
    assertThat(Words.payload(Payload.of("evacuar el río\r".getBytes(ISO_8859_1))))
        .isEqualTo("evacuar el r\ufffdo (not UTF-8)");
  }

  @Test
  void otherDataIsOnlyCounted() {
    assertThat(Words.payload(new Payload.Data(new byte[] {'a', 0, -1})))
        .isEqualTo("(3 bytes of data)");
  }
}

package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.clients.Notice;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StreamsTest {
  @Test
  void aLineThatIsTooLongCostsOnlyItself() throws IOException {
    String input = "a\n\n" + "b".repeat(40_000) + "\n" + "c".repeat(3 * Lines.MAX_BYTES) + "\nd\ne";
    var channel = Channels.newChannel(new ByteArrayInputStream(input.getBytes(UTF_8)));
    List<String> seen = new ArrayList<>();
    Lines lines = new Lines();
    Lines.Sink sink =
        (bytes, at, length, whole) -> seen.add((char) bytes[at] + (whole ? " " + length : " cut"));
    while (lines.read(channel, sink)) {
      assertThat(lines.capacity()).isLessThanOrEqualTo(Lines.MAX_BYTES);
    }
    assertThat(seen).containsExactly("a 1", "b 40000", "c cut", "d 1", "e 1");
  }

  @Test
  void theOutboxKeepsEveryByteThroughPartialWrites() throws IOException {
    Random random = new Random(1);
    byte[] sent = new byte[2 << 20];
    random.nextBytes(sent);
    ByteBuffer received = ByteBuffer.allocate(sent.length);
    Outbox outbox = new Outbox();
    Pipe pipe = Pipe.open();
    try (var sink = pipe.sink();
        var source = pipe.source()) {
      sink.configureBlocking(false);
      source.configureBlocking(false);
      for (int at = 0; received.hasRemaining(); ) {
        int length = Math.min(sent.length - at, random.nextInt(90_000));
        outbox.write(sent, at, length);
        at += length;
        outbox.drainTo(sink);
        source.read(received);
      }
    }
    assertThat(received.array()).isEqualTo(sent);
    assertThat(outbox.size()).isZero();
  }

  @Test
  void textThatIsNotUnicodeCannotBreakAClientsStream() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Payload hostile = new Payload(new byte[] {(byte) 0xe2, '"', '\n'}, true);
    new NoticeWriter(out, new Self("ana", "", Address.v4(0, 1), "", List.of()))
        .write(new Notice.Message(new Event.Message("g", "v", 1, "bo/1", hostile)));
    assertThat(out.toByteArray())
        .isEqualTo(
            """
            {"event":"hello","node":"ana","protocol":1}
            {"event":"message","group":"g","view":"v","seq":1,"from":"bo/1","text":"\ufffd\\"\\n"}
            """
                .getBytes(UTF_8));
  }
}

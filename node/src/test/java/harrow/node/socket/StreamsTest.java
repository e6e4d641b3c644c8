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
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamsTest {
  private static final Self ANA = new Self("ana", Address.v4(0, 1), "", List.of());

  private final Budget budget = new Budget();
  private final List<String> seen = new ArrayList<>();
  private final Lines lines =
      new Lines(
          budget,
          new Lines.Sink() {
            @Override
            public void line(byte[] bytes, int offset, int length) {
              seen.add((char) bytes[offset] + " " + length);
            }

            @Override
            public void cut(byte[] bytes, int length, String reason) {
              seen.add((char) bytes[0] + " cut");
            }
          });

  @Test
  void aLineThatIsTooLongCostsOnlyItself() throws IOException {
    readAll("a\n\n" + "b".repeat(40_000) + "\n" + "c".repeat(3 * Lines.MAX_BYTES) + "\nd\ne");
    assertThat(seen).containsExactly("a 1", "b 40000", "c cut", "d 1", "e 1");
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aLongLineIsCutWhenThereIsNoMemoryForIt() throws IOException {
    assertThat(budget.borrow((int) Budget.CEILING_BYTES)).isTrue();
    readAll("b".repeat(40_000) + "\nd\n");
    assertThat(seen).containsExactly("b cut", "d 1");
  }

  @Test
  void linesWaitWhileTheyAreNotWanted() throws IOException {
    lines.read(channel("a\nb\nc"));
    lines.serve(seen::isEmpty);
    assertThat(seen).containsExactly("a 1");
    assertThat(lines.isWaiting()).isTrue();
    lines.serve(() -> true);
    assertThat(seen).containsExactly("a 1", "b 1");
    assertThat(lines.isWaiting()).isFalse();
  }

  @Test
  void theOutboxKeepsEveryByteThroughPartialWrites() throws IOException {
    Random random = new Random(1);
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    NoticeWriter writer = new NoticeWriter(ANA);
    ByteBuffer received = ByteBuffer.allocate(16 << 20);
    Outbox outbox = new Outbox(budget, new Page(ANA));
    Pipe pipe = Pipe.open();
    try (var sink = pipe.sink();
        var source = pipe.source()) {
      sink.configureBlocking(false);
      source.configureBlocking(false);
      for (int seq = 1; seq <= 2000 || outbox.bytes() > 0; seq++) {
        if (seq <= 2000) {
          Notice notice = message(seq, random.nextInt(seq % 10 == 0 ? Payload.MAX_BYTES : 100));
          sent.write(writer.lineOf(notice));
          outbox.add(notice);
        }
        outbox.drainTo(sink);
        source.read(received.limit(received.position() + random.nextInt(6000)));
      }
      source.read(received.limit(received.capacity()));
    }
    assertThat(received.flip()).isEqualTo(ByteBuffer.wrap(sent.toByteArray()));
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void clientsThatStallOneAfterAnotherStayWithinTheBudget() throws IOException {
    Page page = new Page(ANA);
    int clients = 256;
    for (int i = 0; i < clients; i++) {
      Outbox outbox = new Outbox(budget, page);
      assertThat(outbox.allowance()).isPositive();
      while (outbox.bytes() < outbox.allowance()) {
        outbox.add(message(1, Payload.MAX_BYTES));
      }
    }
    assertThat(budget.usedBytes()).isLessThan(Budget.SHARED_BYTES + clients * (65L << 10));
  }

  @Test
  void clientsThatStallTogetherShareWhatTheyHold() throws IOException {
    Page page = new Page(ANA);
    List<Outbox> outboxes = Stream.generate(() -> new Outbox(budget, page)).limit(256).toList();
    for (int seq = 1; seq <= 100; seq++) {
      Notice notice = message(seq, Payload.MAX_BYTES);
      outboxes.forEach(outbox -> outbox.add(notice));
    }
    assertThat(outboxes.getLast().allowance()).isGreaterThan(15 << 20);
    outboxes.forEach(Outbox::discard);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void textThatIsNotUnicodeCannotBreakAClientsStream() throws IOException {
    Payload hostile = new Payload(new byte[] {(byte) 0xe2, '"', '\n'}, true);
    Notice notice = new Notice.Message(new Event.Message("g", "v", 1, "bo/1", hostile));
    assertThat(new NoticeWriter(ANA).lineOf(notice))
        .isEqualTo(
            """
            {"event":"message","group":"g","view":"v","seq":1,"from":"bo/1","proved":false,"text":"\ufffd\\"\\n"}
            """
                .getBytes(UTF_8));
  }

  private void readAll(String input) throws IOException {
    for (ReadableByteChannel channel = channel(input); lines.read(channel); ) {
      assertThat(budget.usedBytes()).isLessThanOrEqualTo(Budget.CEILING_BYTES);
      lines.serve(() -> true);
    }
  }

  private static ReadableByteChannel channel(String input) {
    return Channels.newChannel(new ByteArrayInputStream(input.getBytes(UTF_8)));
  }

  private static Notice message(long seq, int bytes) {
    Payload payload = new Payload(new byte[bytes], false);
    return new Notice.Message(new Event.Message("g", "v", seq, "bo/1", payload));
  }
}

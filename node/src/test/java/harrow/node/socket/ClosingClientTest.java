package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.node.Alone;
import harrow.node.clients.Store;
import harrow.node.clients.Switchboard;
import harrow.node.store.InlineStore;
import harrow.protocol.Engine;
import harrow.protocol.api.Memory;
import harrow.store.Replicas;
import harrow.store.kept.Cursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a client says about kept messages just before it closes is not lost. */
class ClosingClientTest {
  private static final String JOIN = "{'op':'join','group':'ops'}";

  @AutoClose private InlineStore store;
  @AutoClose private Served served;
  private long nowUs;
  private String id;

  /** It answers ten times a second. */
  private final class SlowStore implements Store {
    @Override
    public boolean mayHoldRecords() {
      return false;
    }

    @Override
    public <T> Ticket write(Function<Replicas, T> work, Consumer<Answer<T>> done) {
      return store.write(work, done);
    }

    @Override
    public <T> void read(Function<Replicas, T> work, Consumer<Answer<T>> done) {
      store.read(work, done);
    }

    @Override
    public void poll(Replicas.Outputs outputs) {
      if (nowUs % 100_000 == 0) {
        store.poll(outputs);
      }
    }
  }

  @BeforeEach
  void keepAnOrder(@TempDir Path directory) throws IOException {
    Entropy entropy = Entropy.seeded(1);
    var identity =
        CertificateAuthority.create(entropy).issue("ana", List.of("ops", "maps"), entropy);
    var settings = new Engine.Settings(identity, Alone.HERE, "", List.of(), List.of());
    var node =
        new Switchboard(
            events -> new Engine(settings, Memory.EMPTY, entropy, new Alone(events), 0));
    store = new InlineStore(directory.resolve("store"), identity, () -> nowUs);
    node.useStore(new SlowStore(), identity.authority(), entropy);
    node.reloadWith((_, _) -> {});
    node.stayIn(0, "ops");
    served = new Served(directory, node);
    try (SocketChannel sender = served.connect()) {
      Served.say(
          sender, JOIN + "\n{'op':'send','group':'ops','ref':'1','keep_s':600,'text':'halt'}");
      id = heard(sender).split("\"id\":\"", 2)[1].split("\"", 2)[0];
    }
  }

  @Test
  void aLogIsAnsweredAfterTheInputHasEnded() throws IOException {
    try (SocketChannel pipe = served.connect()) {
      Served.say(pipe, "{'op':'log','group':'ops'}");
      pipe.shutdownOutput();

      assertThat(heard(pipe)).containsSubsequence("halt", "log_end");
      assertThat(pipe.read(ByteBuffer.allocate(1))).isEqualTo(-1);
    }
  }

  @Test
  void soIsAWatch() throws IOException {
    try (SocketChannel pipe = served.connect()) {
      Served.say(pipe, JOIN + "\n{'op':'watch','group':'ops'}");
      pipe.shutdownOutput();

      assertThat(heard(pipe)).containsSubsequence("snapshot_end", "caught_up");
      assertThat(pipe.read(ByteBuffer.allocate(1))).isEqualTo(-1);
    }
  }

  @Test
  void anAckCountsAlthoughAWriteToItsClientHasFailedFirst() throws IOException {
    try (SocketChannel first = served.connect()) {
      Served.say(first, JOIN);
      assertThat(heard(first)).contains("halt");
      // The node reads nothing behind a reload until it has answered that.
      Served.say(
          first, "{'op':'status'}\n{'op':'reload'}\n{'op':'ack','group':'ops','id':'" + id + "'}");
    }
    run();

    try (SocketChannel second = served.connect()) {
      Served.say(second, JOIN);
      assertThat(heard(second)).contains("view").doesNotContain("halt");
    }
  }

  @Test
  void aJoinThatIsReadBeforeTheEndOfTheLastConnectionGetsAGap() throws IOException {
    try (SocketChannel second = served.connect()) {
      try (SocketChannel first = served.connect()) {
        Served.say(first, "{'op':'join','group':'maps'}");
        assertThat(heard(first)).contains("view").doesNotContain("rejoin");
      }
      Served.say(second, "{'op':'join','group':'maps'}");

      assertThat(heard(second)).contains("rejoin");
    }
  }

  @Test
  void aStoppingNodeWaitsForTheAckOfWhatAConsumerHasInHand() throws IOException {
    try (SocketChannel consumer = served.connect()) {
      Served.say(consumer, "{'op':'join','group':'ops','consumer':'job'}");
      assertThat(heard(consumer)).contains("halt");
      served.clients.stop(nowUs);
      run(100);
      assertThat(served.clients.clients()).as("clients after a second").isOne();

      Served.say(consumer, "{'op':'ack','group':'ops','id':'" + id + "'}");
      run(30);
      assertThat(served.clients.hasStopped()).isTrue();
    }
  }

  @Test
  void aClientThatResumesHasBeenToldWhatAnEarlierRunHad() throws IOException {
    try (SocketChannel first = served.connect()) {
      Served.say(first, "{'op':'ack','group':'ops','consumer':'job','id':'" + id + "'}");
      run();
    }
    String join = "{'op':'join','group':'ops','consumer':'job'";
    try (SocketChannel second = served.connect()) {
      Served.say(second, join + "}");
      assertThat(heard(second))
          .containsSubsequence("kept_had", '"' + id + "-1\"", "kept_through")
          .doesNotContain("halt");
    }
    try (SocketChannel resumed = served.connect()) {
      Served.say(resumed, join + ",'after':'" + Cursor.START.text() + "'}");
      assertThat(heard(resumed)).contains("halt").doesNotContain("kept_had");
    }
  }

  @Test
  void butNotForLong() throws IOException {
    try (SocketChannel consumer = served.connect()) {
      Served.say(consumer, "{'op':'join','group':'ops','consumer':'job'}");
      assertThat(heard(consumer)).contains("halt");
      served.clients.stop(nowUs);
      run(220);

      assertThat(served.clients.hasStopped()).isTrue();
    }
  }

  private void run() throws IOException {
    run(400);
  }

  private void run(int cycles) throws IOException {
    for (int cycle = 0; cycle < cycles; cycle++, nowUs += 10_000) {
      served.cycle(nowUs);
    }
  }

  private String heard(SocketChannel client) throws IOException {
    run();
    ByteBuffer bytes = ByteBuffer.allocate(64 << 10);
    client.read(bytes);
    return UTF_8.decode(bytes.flip()).toString();
  }
}

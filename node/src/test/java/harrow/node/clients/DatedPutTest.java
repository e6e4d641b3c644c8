package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.node.clients.Pair.Client;
import harrow.node.clients.StoreRequest.Put.Date;
import harrow.node.store.InlineStore;
import harrow.protocol.api.Payload;
import harrow.store.Draft;
import harrow.store.Stamp;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** X2: a put with a date counts from when its change was made. */
class DatedPutTest {
  private final Pair net = new Pair();
  private final List<InlineStore> disks = new ArrayList<>();
  private Client ana;
  private Client bo;

  @BeforeEach
  void start(@TempDir Path directory) {
    Map.of("ana", net.ana, "bo", net.bo)
        .forEach((name, node) -> {
          var identity = net.identities.get(name);
          disks.add(new InlineStore(directory.resolve(name), identity, () -> net.nowUs));
          node.useStore(disks.getLast(), identity.authority(), Entropy.seeded(1));
        });
    ana = net.join(net.ana);
    bo = net.join(net.bo);
    net.runFor(6 * SECOND);
  }

  @AfterEach
  void closeDisks() {
    disks.forEach(InlineStore::close);
  }

  @Test
  void itLosesToWhatWasPutSinceAtAnyNodeAndBeatsWhatWasPutBefore() {
    for (Client rival : List.of(ana, bo)) {
      long madeMs = net.nowUs / MS;
      net.runFor(SECOND);
      put(rival, "later", null);
      put(ana, "earlier", new Date(madeMs, null));
      assertThatBothHold("later");

      put(ana, "latest", new Date(madeMs + 1500, null));
      assertThatBothHold("latest");
    }
  }

  @Test
  void itBeatsTheStampThatItsMakerHadSeen() {
    put(ana, "answer", new Date(Long.MIN_VALUE, put(bo, "question", null)));
    assertThatBothHold("answer");
  }

  @Test
  void noDateOrStampTakesItIntoTheFuture() {
    put(ana, "first", new Date(Long.MAX_VALUE, new Stamp(Long.MAX_VALUE, 0)));
    put(bo, "second", new Date(net.nowUs / MS - 500, null));
    assertThatBothHold("second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itBeatsWhatItsNodeWasAskedForBeforeHoweverLateThatIsStamped(boolean isFirstDated) {
    Date date = new Date(net.nowUs / MS, null);
    for (int i = 0; i < 9; i++) {
      ask(ana, "open " + i, isFirstDated ? date : null);
    }
    put(ana, "closed", date);

    assertThatBothHold("closed");
  }

  /** The node has stood still, and reads both at once. */
  @ParameterizedTest
  @CsvSource({"100, closed", "60000, open"})
  void andWhatItsClientMayHaveWrittenBefore(long ageMs, String winner) {
    net.nowUs += 200 * MS;
    ask(ana, "open", null);
    put(ana, "closed", new Date(net.nowUs / MS - ageMs, null));

    assertThatBothHold(winner);
  }

  private Stamp put(Client client, String text, Date date) {
    ask(client, text, date);
    net.runFor(SECOND);
    return told(client, StoreNotice.Stored.class).toList().getLast().stamp();
  }

  private static void ask(Client client, String text, Date date) {
    Payload payload = new Payload(text.getBytes(UTF_8), true);
    Draft draft = new Draft("road", payload, false, Draft.FOR_EVER);
    client.ask(
        new Request.ForStore(
            new StoreRequest.Put(new Request.Send(GROUP, text, payload), draft, "", null, date)));
  }

  private void assertThatBothHold(String text) {
    for (Switchboard node : List.of(net.ana, net.bo)) {
      Client watcher = net.join(node).ask(new Request.ForStore(new StoreRequest.Watch(GROUP)));
      net.runFor(SECOND);
      assertThat(told(watcher, StoreNotice.Value.class))
          .map(told -> new String(told.value().record().draft().payload().bytes(), UTF_8))
          .containsExactly(text);
    }
  }

  private static <T> Stream<T> told(Client client, Class<T> kind) {
    return client.all(Notice.FromStore.class).stream()
        .map(Notice.FromStore::notice)
        .filter(kind::isInstance)
        .map(kind::cast);
  }
}

package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.node.store.InlineStore.Fault;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.Draft;
import harrow.store.Will;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start that goes badly loses no will of the run before. */
class InheritanceTest {
  private final Pair pair = new Pair();
  private final Identity ana = pair.identities.get("ana");
  @TempDir private Path directory;
  @AutoClose private InlineStore store;

  @BeforeEach
  void open() {
    store = new InlineStore(directory, ana, () -> pair.nowUs);
  }

  @Test
  void aDiskThatFailsAtTheStartIsReadAgain() {
    store.replicas.transact(() -> store.replicas.of(GROUP).claims().claim(1, "old", will(1)));
    store.fault = Fault.UNREADABLE;
    pair.ana.useStore(store, ana.authority(), Entropy.seeded(2));
    Client client = pair.join(pair.ana);
    client.ask(new Request.ForStore(new StoreRequest.Claim(GROUP, "r", "new", will(2))));
    runTwentySeconds();
    store.fault = Fault.NONE;
    runTwentySeconds();

    assertThat(client.all(Notice.Message.class))
        .map(each -> each.message().payload().bytes().length)
        .containsExactly(1);
  }

  @Test
  void aWillWaitsForAGroupThatTheNodeCannotJoinAtPresent() {
    store.replicas.transact(() -> store.replicas.of("medics").claims().claim(1, "old", will(1)));
    pair.ana.useStore(store, ana.authority(), Entropy.seeded(2));
    runTwentySeconds();

    assertThat(store.replicas.claimsByGroup().get("medics")).containsExactly(1L);
  }

  @Test
  void aWillThatWasWithdrawnOnAFullDiskIsNotFired() {
    store.replicas.transact(() -> store.replicas.of(GROUP).claims().claim(1, "old", will(1)));
    store.fault = Fault.FULL;
    store.replicas.transact(() -> store.replicas.of(GROUP).claims().discard(1));
    store.close();
    store = new InlineStore(directory, ana, () -> pair.nowUs);
    pair.ana.useStore(store, ana.authority(), Entropy.seeded(2));
    Client client = pair.join(pair.ana);
    runTwentySeconds();

    assertThat(client.all(Notice.Message.class)).isEmpty();
    assertThat(store.replicas.claimsByGroup().get(GROUP)).isEmpty();
    assertThat(directory).isDirectoryNotContaining("glob:**-ended-*");
  }

  private void runTwentySeconds() {
    for (int i = 0; i < 4; i++) {
      pair.runFor(5 * SECOND);
    }
  }

  private static Will will(int bytes) {
    Payload payload = new Payload(new byte[bytes], false);
    return new Will(new Draft("", payload, false, Draft.FOR_EVER), Priority.NORMAL);
  }
}

package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.node.store.InlineStore.Fault;
import harrow.protocol.api.Payload;
import harrow.store.PostReader;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is promised to cy, a device that belongs but has no client, and so is in no view. */
class OutsiderTest {
  private static final int HOUR_S = 3600;

  private final Pair net = new Pair();
  private final Map<String, InlineStore> disks = new HashMap<>();
  @TempDir private Path directory;
  private Switchboard cy = net.add("cy");
  private Client author;

  @BeforeEach
  void start() {
    useDisk(net.ana, "ana", directory);
    useDisk(net.bo, "bo", directory);
    useDisk(cy, "cy", directory);
    author = net.join(net.ana);
    net.join(net.bo);
    Client visitor = net.join(cy);
    author.awaitMembers(3);
    pass(6);
    visitor.leave();
    author.awaitMembers(2);
    pass(6);
  }

  @AfterEach
  void closeDisks() {
    disks.values().forEach(InlineStore::close);
  }

  @Test
  void aReplacedMessageDoesNotFollowItsReplacement() {
    net.cutOff.add(cy);
    keep("go", HOUR_S, "order");
    pass(3);
    net.cutOff.add(net.bo);
    author.awaitMembers(1);
    keep("cancel", 20, "order");
    net.cutOff.remove(cy);
    pass(18);
    assertThat(held()).as("fetched from outside").containsExactly("cancel");
    net.cutOff.add(net.ana);
    restart(true);
    pass(10);
    net.cutOff.remove(net.bo);
    pass(40);
    assertThat(held()).as("after its replacement").doesNotContain("go");
  }

  @Test
  void aRestartedDeviceFetchesWhatItIsOwed() {
    assertFetchesAfterRestart(true);
  }

  @Test
  void soDoesOneWhoseDiskWasEmptied() {
    assertFetchesAfterRestart(false);
  }

  private void assertFetchesAfterRestart(boolean keepsDisk) {
    net.cutOff.add(cy);
    keep("order", HOUR_S, "");
    restart(keepsDisk);
    pass(45);
    assertThat(held()).as("what it is owed").containsExactly("order");
  }

  @Test
  void aDiskThatHasRoomAgainIsNoLongerCalledFull() {
    disks.get("cy").fault = Fault.FULL;
    keep("order", HOUR_S, "");
    pass(12);
    assertThat(cy.stores().getFirst().failure()).as("while it is full").isNotEmpty();
    disks.get("cy").fault = Fault.NONE;
    pass(310);
    assertThat(held()).as("fetched from outside").containsExactly("order");
    assertThat(cy.stores().getFirst().failure()).as("five minutes with room").isEmpty();
  }

  private void useDisk(Switchboard node, String name, Path parent) {
    var identity = net.identities.get(name);
    disks.put(name, new InlineStore(parent.resolve(name), identity, () -> net.nowUs));
    node.useStore(disks.get(name), identity.authority(), Entropy.seeded(1));
  }

  private void restart(boolean keepsDisk) {
    disks.get("cy").close();
    cy = net.restartLast("cy", keepsDisk);
    useDisk(cy, "cy", keepsDisk ? directory : directory.resolve("empty"));
  }

  private void keep(String text, int keepS, String key) {
    var send = new Request.Send(GROUP, text, new Payload(text.getBytes(UTF_8), true));
    int outcomes = author.all(Notice.Outcome.class).size();
    author.ask(new Request.ForStore(new KeptRequest.Keep(send, keepS, key, null)));
    net.runUntil(() -> author.all(Notice.Outcome.class).size() > outcomes);
  }

  private List<String> held() {
    PostReader reader = disks.get("cy").replicas.of(GROUP).kept().reader();
    return reader.byTime(PostReader.Moment.START, Long.MAX_VALUE).entries().stream()
        .filter(PostReader.Message.class::isInstance)
        .map(PostReader.Message.class::cast)
        .map(message -> new String(message.post().body().payload().bytes(), UTF_8))
        .toList();
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      net.runFor(SECOND);
    }
  }

  @Test
  void anAuthorThatHasLeftComesBackForASignerThatHasLostItsDisk() {
    net.cutOff.add(net.bo);
    net.join(cy);
    pass(6);
    keep("order", HOUR_S, "");
    pass(6);
    author.leave();
    pass(6);
    assertThat(net.ana.stores().getFirst().soleHolder()).isFalse();
    restart(false);
    Client reader = net.join(cy);
    pass(30);
    assertThat(held()).containsExactly("order");
    reader.awaitMembers(1);
  }

  @Test
  void aReplacedMessageHoldsUpNoneOfItsAuthorsLaterOnes() {
    net.cutOff.add(cy);
    keep("first", HOUR_S, "position");
    keep("second", HOUR_S, "position");
    keep("order", HOUR_S, "");
    net.cutOff.clear();
    pass(40);
    assertThat(
            disks
                .get("cy")
                .replicas
                .of(GROUP)
                .kept()
                .reader()
                .after(null, Long.MAX_VALUE)
                .entries())
        .hasSize(2);
  }
}

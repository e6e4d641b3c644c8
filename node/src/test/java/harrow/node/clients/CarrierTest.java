package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.protocol.api.Payload;
import harrow.store.Draft;
import harrow.store.GapReason;
import harrow.store.PostReader;
import harrow.store.Replica;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** H5: bo has left, and is the only holder of a report that is owed to cy. */
class CarrierTest {
  private static final Payload WORDS = new Payload(new byte[1], false);

  private final Pair net = new Pair();
  private final Switchboard cy = net.add("cy");
  private final Map<String, InlineStore> disks = new HashMap<>();
  @TempDir private Path directory;

  @Test
  void aDeviceThatHasLeftHandsItsMessageOverAndTakesNoValuesUntilItJoins() {
    Map.of("ana", net.ana, "bo", net.bo, "cy", cy).forEach(this::useDisk);
    Client newcomer = net.new Client(net.ana).ask(new Request.Join(GROUP, Optional.empty(), true));
    Client author = net.join(net.bo);
    net.join(cy).awaitMembers(3);
    net.runFor(6 * SECOND);
    newcomer.leave();
    net.cutOff.add(cy);
    author.awaitMembers(1);
    var report = new Request.Send(GROUP, "report", WORDS);
    author
        .ask(new Request.ForStore(new KeptRequest.Keep(report, 3600, "", null)))
        .await(Notice.Outcome.class);
    author.ask(new Request.Resign(GROUP, "leave"));
    net.runFor(8 * SECOND);
    newcomer.heard.clear();
    newcomer.join().awaitMembers(2);
    disks
        .get("ana")
        .replicas
        .transact(() -> {
          replica("ana").put(new Draft("code", WORDS, false, Draft.FOR_EVER), 0);
          replica("ana").announce();
        });
    net.runFor(8 * SECOND);
    net.cutOff.clear();
    net.runFor(9 * SECOND);
    net.runFor(9 * SECOND);

    assertThat(replica("bo").read(0, Long.MAX_VALUE).values()).isEmpty();
    assertThat(replica("cy").read(0, Long.MAX_VALUE).values()).hasSize(1);
    assertThat(
            replica("cy").kept().reader().byTime(PostReader.Moment.START, Long.MAX_VALUE).entries())
        .hasSize(1);

    author.join();
    net.runFor(8 * SECOND);
    assertThat(replica("bo").read(0, Long.MAX_VALUE).values()).hasSize(1);
  }

  @Test
  void itBringsWordOfAMessageThatExpiredBeforeAnybodyHadItAndThenGoes() {
    Map.of("ana", net.ana, "bo", net.bo, "cy", cy).forEach(this::useDisk);
    Client author = net.join(net.ana);
    Client owed = net.join(cy);
    owed.awaitMembers(2);
    net.runFor(6 * SECOND);
    net.cutOff.add(cy);
    author.awaitMembers(1);
    var report = new Request.Send(GROUP, "report", WORDS);
    author
        .ask(new Request.ForStore(new KeptRequest.Keep(report, 3, "", null)))
        .await(Notice.Outcome.class);
    author.leave();
    net.runFor(9 * SECOND);
    net.cutOff.clear();
    for (int second = 0; second < 40; second++) {
      net.runFor(SECOND);
    }

    assertThat(replica("cy").kept().reader().lacking())
        .containsExactly(new PostReader.Gap(GapReason.EXPIRED, List.of("ana"), null));
    assertThat(owed.all(Notice.View.class).getLast().view().members()).hasSize(1);
  }

  @AfterEach
  void closeDisks() {
    disks.values().forEach(InlineStore::close);
  }

  private void useDisk(String name, Switchboard node) {
    var identity = net.identities.get(name);
    disks.put(name, new InlineStore(directory.resolve(name), identity, () -> net.nowUs));
    node.useStore(disks.get(name), identity.authority(), Entropy.seeded(1));
  }

  private Replica replica(String name) {
    return disks.get(name).replicas.of(GROUP);
  }
}

package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.node.store.SlowStore;
import harrow.protocol.api.Payload;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk that is slow, and goes on saving, does not hang. */
class SlowSyncTest {
  private final Pair net = new Pair();
  @TempDir private Path directory;

  @Test
  void oneWhoseCommitsTakeHalfASecondIsNotBlamed() {
    assertIsNotBlamed(500 * MS);
  }

  /** A commit syncs the log and then the file, and a write can wait for three commits. */
  @Test
  void norIsOneWhoseSyncsTakeASecond() {
    assertIsNotBlamed(2 * SECOND);
  }

  private void assertIsNotBlamed(long commitUs) {
    var anas = net.identities.get("ana");
    var bos = net.identities.get("bo");
    try (var slow = new SlowStore(directory.resolve("ana"), anas, () -> net.nowUs);
        var sound = new InlineStore(directory.resolve("bo"), bos, () -> net.nowUs)) {
      net.ana.useStore(slow, anas.authority(), Entropy.seeded(1));
      net.bo.useStore(sound, bos.authority(), Entropy.seeded(2));
      Client ana = net.join(net.ana).ask(new Request.ForStore(new StoreRequest.Watch(GROUP)));
      Client bo = net.join(net.bo);
      ana.awaitMembers(2);
      net.runFor(6 * SECOND);
      slow.commitUs = commitUs;

      for (int i = 0; i < 60; i++) {
        var send = new Request.Send(GROUP, "" + i, new Payload(new byte[1], false), 0, 0);
        for (Client author : List.of(ana, bo)) {
          author.ask(new Request.ForStore(new KeptRequest.Keep(send, 20, "", null)));
        }
        net.runFor(1300 * MS);
      }

      assertThat(ana.all(Notice.Outcome.class)).hasSizeGreaterThan(40);
      assertThat(ana.heard)
          .map(String::valueOf)
          .filteredOn(notice -> notice.contains(StoreQueue.DISK_HANGS))
          .as("blame for a disk that goes on saving")
          .isEmpty();
    }
  }
}

package harrow.node.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.store.Replica;
import harrow.store.Replicas;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bo lacks one of Ana's values in each of many groups. */
class ManyGroupsTest {
  private static final List<String> GROUPS =
      IntStream.range(0, 320).mapToObj(i -> "g" + i).toList();
  private static final long STEP_US = MS;

  private long nowUs;
  private Side ana;
  private Side bo;

  private final class Side implements Replicas.Outputs {
    final InlineStore store;
    final List<String> failed = new ArrayList<>();
    final Set<String> filled = new HashSet<>();
    Side other;

    Side(InlineStore store) {
      this.store = store;
    }

    void tell(String group, Consumer<Replica> work) {
      store.write(
          replicas -> {
            work.accept(replicas.of(group));
            return true;
          },
          _ -> {});
    }

    @Override
    public void send(String group, long neighbour, int topic, List<byte[]> pieces) {
      pieces.forEach(piece -> other.tell(group, replica -> replica.onPiece(neighbour, piece)));
    }

    @Override
    public void sized(String group, long bytes) {
      filled.add(group);
    }

    @Override
    public void failing(String group, String reason) {
      if (reason != null) {
        failed.add(group);
      }
    }

    @Override
    public void detour(String group, Set<String> members) {}

    @Override
    public void changed(String group) {}

    @Override
    public void hasClocks(String group, long membership) {}
  }

  @BeforeEach
  void fill(@TempDir Path directory) {
    Entropy entropy = Entropy.seeded(1);
    CertificateAuthority ca = CertificateAuthority.create(entropy);
    List<Side> sides = new ArrayList<>();
    for (String name : List.of("ana", "bo")) {
      var identity = EarlierAuthority.issue(ca, name, List.of("g*"), entropy);
      sides.add(new Side(new InlineStore(directory.resolve(name), identity, () -> nowUs)));
    }
    ana = sides.getFirst();
    bo = sides.getLast();
    ana.other = bo;
    bo.other = ana;
    GROUPS.forEach(group -> ana.tell(group, replica -> replica.put(Camp.draft("k", group), 0)));
    ana.store.poll(ana);
  }

  @AfterEach
  void close() {
    ana.store.close();
    bo.store.close();
  }

  /** Twenty turns of sixteen asks, each of which takes one step. */
  @Test
  void aGroupAsksAsSoonAsAnotherHasHadItsReply() {
    meet();
    run(25, STEP_US);
    assertThat(bo.filled).hasSameSizeAs(GROUPS);
  }

  @Test
  void andThoseThatAreDueShareTransactions() {
    meet();
    run(25, 100 * MS);
    assertThat(bo.filled).hasSameSizeAs(GROUPS);
    assertThat(bo.store.transactions).isLessThan(GROUPS.size() / 2);
  }

  @Test
  void damageToOneGroupUpsetsTheOthersOnlyOnce() {
    bo.store.damaged = "g7";
    meet();
    run(40, SECOND / 4);
    assertThat(bo.filled).hasSize(GROUPS.size() - 1).doesNotContain("g7");
    assertThat(bo.failed).contains("g7");
    bo.failed.clear();
    for (int i = 0; i < 10; i++) {
      GROUPS.forEach(group -> bo.tell(group, Replica::announce));
      run(1, 10 * SECOND);
    }
    assertThat(bo.failed).isEmpty();
  }

  private void meet() {
    Bulk.View view = new Bulk.View(1, List.of("ana", "bo"));
    for (String group : GROUPS) {
      ana.tell(group, replica -> replica.onNeighbours(view, near("bo")));
      bo.tell(group, replica -> replica.onNeighbours(view, near("ana")));
    }
  }

  private static List<Neighbour> near(String name) {
    return List.of(new Neighbour(1, name, Neighbour.Way.NEAR));
  }

  private void run(int steps, long stepUs) {
    for (int i = 0; i < steps; i++) {
      nowUs += stepUs;
      ana.store.poll(ana);
      bo.store.poll(bo);
    }
  }
}

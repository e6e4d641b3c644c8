package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.store.Replica;
import harrow.store.Replicas;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node has a value that will expire in each of more groups than it keeps in memory. */
class DormantGroupsTest implements Replicas.Outputs {
  private static final List<String> GROUPS =
      IntStream.range(0, 1000).mapToObj(i -> "g" + i).toList();

  private final Entropy entropy = Entropy.seeded(1);
  private final Identity ana =
      CertificateAuthority.create(entropy).issue("ana", List.of("g*"), entropy);
  private final Set<String> sized = new HashSet<>();
  @TempDir private Path directory;
  @AutoClose private InlineStore store;
  private long nowUs;
  private Replica used;
  private Replica unused;

  @BeforeEach
  void fill() {
    store = new InlineStore(directory, ana, () -> nowUs);
    Replicas replicas = store.replicas;
    replicas.keepInMemory("g0"::equals);
    replicas.transact(() -> {
      GROUPS.forEach(group -> replicas.of(group).put(Camp.expiring("k", "v".repeat(100), 60), 0));
      used = replicas.of("g0");
      unused = replicas.of("g1");
    });
    settle();
  }

  @Test
  void onlyThoseInUseAreSureToStay() {
    store.replicas.transact(() -> {
      assertThat(store.replicas.of("g0")).isSameAs(used);
      assertThat(store.replicas.of("g1")).isNotSameAs(unused);
      assertThat(store.replicas.of("g1").read(0, Long.MAX_VALUE).values()).hasSize(1);
    });
  }

  @Test
  void theOthersStillExpireInTime() {
    sized.clear();
    nowUs += 62 * SECOND;
    settle();

    assertThat(sized).hasSameSizeAs(GROUPS);
  }

  @Test
  void aStartTakesThemUpAFewAtATime() {
    store.close();
    store = new InlineStore(directory, ana, () -> nowUs);
    sized.clear();

    store.write(Replicas::claimsByGroup, _ -> {});
    store.poll(this);
    assertThat(sized).hasSizeLessThan(100);

    settle();
    assertThat(sized).hasSameSizeAs(GROUPS);
  }

  private void settle() {
    for (int poll = 0; poll < 40; poll++) {
      store.poll(this);
    }
  }

  @Override
  public void sized(String group, long bytes) {
    sized.add(group);
  }

  @Override
  public void send(String group, long neighbour, int topic, List<byte[]> pieces) {}

  @Override
  public void detour(String group, Set<String> members) {}

  @Override
  public void changed(String group) {}

  @Override
  public void hasClocks(String group, long membership) {}
}

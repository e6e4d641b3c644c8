package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Store.Answer;
import harrow.node.clients.Store.Ticket;
import harrow.store.StorageFailure;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StoreThreadTest {
  /** A job may bring a revocation or a new neighbour, which must count whatever the disk does. */
  @Test
  void theJobsBehindOneThatFailsAreStillDone(@TempDir Path state) throws Exception {
    Entropy entropy = Entropy.seeded(1);
    Identity ana = CertificateAuthority.create(entropy).issue("ana", List.of("ops"), entropy);
    CompletableFuture<MachineTime> time = new CompletableFuture<>();
    Semaphore woken = new Semaphore(0);
    List<Answer<String>> answers = new ArrayList<>();
    try (StoreThread store = new StoreThread(state, ana, time::join, woken::release, _ -> {})) {
      store.write(_ -> "before", answers::add);
      store.<String>write(
          _ -> {
            throw new StorageFailure("full", null);
          },
          answers::add);
      store.write(_ -> "behind", answers::add);
      // The thread begins only now, and so finds all three waiting.
      time.complete(MachineTime.of(() -> 0, 0));
      while (answers.size() < 3) {
        woken.acquire();
        store.poll(new Deferred(_ -> {}));
      }
    }
    assertThat(answers)
        .isEqualTo(
            List.of(
                new Answer<>("before", "full", false),
                new Answer<>(null, "full", false),
                new Answer<>("behind", null, false)));
  }

  /** The first ten take a millisecond each. */
  @Test
  void aLongQueueIsAnsweredInPartsAndNoneIsLost(@TempDir Path state) throws Exception {
    Entropy entropy = Entropy.seeded(1);
    Identity ana = CertificateAuthority.create(entropy).issue("ana", List.of("ops"), entropy);
    CompletableFuture<MachineTime> time = new CompletableFuture<>();
    AtomicLong nowUs = new AtomicLong();
    Semaphore woken = new Semaphore(0);
    List<Boolean> followedAnAnswer = new ArrayList<>();
    try (StoreThread store = new StoreThread(state, ana, time::join, woken::release, _ -> {})) {
      for (int i = 0; i < 3000; i++) {
        long takesUs = i < 10 ? 1000 : 0;
        store.write(
            _ -> nowUs.addAndGet(takesUs) > 0 && woken.availablePermits() > 0,
            answer -> followedAnAnswer.add(answer.value()));
      }
      time.complete(MachineTime.of(nowUs::get, 0));
      CompletableFuture<Boolean> last = new CompletableFuture<>();
      store.read(_ -> last.complete(true), _ -> {});
      last.join();
      store.poll(new Deferred(_ -> {}));
    }
    assertThat(followedAnAnswer).hasSize(3000);
    assertThat(followedAnAnswer.indexOf(true)).isBetween(1, 9);
  }

  @Test
  void aWriteCanBeCancelledOnlyUntilItBegins(@TempDir Path state) throws Exception {
    Entropy entropy = Entropy.seeded(1);
    Identity ana = CertificateAuthority.create(entropy).issue("ana", List.of("ops"), entropy);
    Semaphore begun = new Semaphore(0);
    Semaphore woken = new Semaphore(0);
    CompletableFuture<String> disk = new CompletableFuture<>();
    List<Answer<String>> answers = new ArrayList<>();
    try (StoreThread store =
        new StoreThread(state, ana, () -> MachineTime.of(() -> 0, 0), woken::release, _ -> {})) {
      Ticket stuck =
          store.write(
              _ -> {
                begun.release();
                return disk.join();
              },
              answers::add);
      Ticket queued = store.write(_ -> "queued", answers::add);
      begun.acquire();
      assertThat(stuck.cancel()).isFalse();
      assertThat(queued.cancel()).isTrue();
      disk.complete("stuck");
      while (answers.size() < 2) {
        woken.acquire();
        store.poll(new Deferred(_ -> {}));
      }
    }
    assertThat(answers)
        .isEqualTo(
            List.of(
                new Answer<>("stuck", null, false), new Answer<>(null, "it was cancelled", true)));
  }
}

package harrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.testing.OpenBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeerNamesTest {
  private static final Address OLD = Address.v4(1, 7400);
  private static final Address NEW = Address.v4(2, 7400);
  private static final Duration GAP = Duration.ofMillis(1);

  private final List<String> warnings = new ArrayList<>();

  @Test
  void aNameIsLookedUpUntilItsPeerIsReachedAndThenSeldom() {
    List<List<Address>> answers = List.of(List.of(), List.of(OLD), List.of(NEW));
    AtomicInteger lookups = new AtomicInteger();
    AtomicInteger reached = new AtomicInteger();
    CompletableFuture<Integer> lookupsAtLast = new CompletableFuture<>();
    try (PeerNames names =
        new PeerNames(
            List.of("hub"),
            warnings::add,
            _ -> answers.get(Math.min(2, lookups.getAndIncrement())),
            GAP)) {
      names.follow(address -> {
        if (address.equals(List.of(NEW)) && reached.incrementAndGet() == 10) {
          lookupsAtLast.complete(lookups.get());
        }
        return address.equals(List.of(NEW));
      });

      assertThat(lookupsAtLast.join()).isEqualTo(answers.size());
      assertThat(names.first()).isEmpty();
      assertThat(warnings).singleElement().asString().contains("hub");
    }
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anotherNodeMayHaveAnsweredWhereItFirstLed() {
    AtomicInteger lookups = new AtomicInteger();
    CompletableFuture<List<Address>> moved = new CompletableFuture<>();
    try (PeerNames names =
        new PeerNames(
            List.of("hub"),
            warnings::add,
            _ -> List.of(lookups.getAndIncrement() == 0 ? OLD : NEW),
            GAP)) {
      names.follow(address -> address.equals(List.of(OLD)) || moved.complete(address));

      assertThat(moved.join()).containsExactly(NEW);
    }
  }

  @Test
  void whereANameOnceLedLapsesOnceItsPeerIsReachedElsewhere() {
    AtomicInteger lookups = new AtomicInteger();
    CompletableFuture<String> lapsed = new CompletableFuture<>();
    try (PeerNames names =
        new PeerNames(
            List.of("hub"),
            warnings::add,
            _ -> List.of(lookups.getAndIncrement() == 0 ? OLD : NEW),
            GAP)) {
      names.onLapse(former -> lapsed.complete(former + " after lookup " + lookups.get()));
      names.follow(_ -> lookups.get() >= 4);

      assertThat(lapsed.join()).isEqualTo(OLD + " after lookup 4");
    }
  }

  /** Counted in gaps, of which a heal may take two. Each asks once whether the peer is reached. */
  @Test
  @OpenBug(id = "B233", failsWith = "gaps until the corrected record was followed")
  void andThenTheCorrectedRecordIsFollowedAsSoonAsASplitHeals() {
    AtomicInteger lookups = new AtomicInteger();
    AtomicInteger gaps = new AtomicInteger();
    CompletableFuture<Integer> gapsAtLast = new CompletableFuture<>();
    try (PeerNames names =
        new PeerNames(
            List.of("hub"),
            warnings::add,
            _ -> List.of(lookups.getAndIncrement() == 0 ? OLD : NEW),
            GAP)) {
      names.follow(address -> {
        if (address.equals(List.of(NEW))) {
          gapsAtLast.complete(gaps.get());
        }
        gaps.incrementAndGet();
        return true;
      });

      assertThat(gapsAtLast.join())
          .as("gaps until the corrected record was followed")
          .isLessThanOrEqualTo(2);
    }
  }

  @Test
  void aNameServerThatIsSilentDoesNotKeepTheNodeFromStarting() {
    CompletableFuture<List<Address>> late = new CompletableFuture<>();
    CompletableFuture<List<Address>> sought = new CompletableFuture<>();
    try (PeerNames names = new PeerNames(List.of("a", "b"), warnings::add, _ -> late.join(), GAP)) {
      assertThat(warnings).hasSize(2);
      assertThat(names.unresolved()).isEqualTo(2);

      names.follow(sought::complete);
      late.complete(List.of(NEW));

      assertThat(sought.join()).containsExactly(NEW);
    }
  }

  @Test
  void theStartIsGivenEveryAddressOfAName() {
    try (PeerNames names =
        new PeerNames(List.of("hub"), warnings::add, _ -> List.of(OLD, NEW), GAP)) {
      names.follow(_ -> true);

      assertThat(names.first()).containsExactly(OLD, NEW);
      assertThat(names.unresolved()).isZero();
    }
  }
}

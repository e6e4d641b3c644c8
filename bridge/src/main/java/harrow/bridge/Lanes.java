package harrow.bridge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** A {@link Lane} for each group that the bridge uses. */
final class Lanes {
  private final Groups groups;
  private final LongSupplier clock;
  private final BiConsumer<String, Dated> subscribers;
  private final Window window;
  private final Map<String, Lane> byGroup = new LinkedHashMap<>();

  /**
   * @param subscribers takes, with their ids, the kept publications that were not delivered live
   */
  Lanes(Groups groups, LongSupplier clock, BiConsumer<String, Dated> subscribers) {
    this.subscribers = subscribers;
    this.groups = groups;
    this.clock = clock;
    this.window = new Window(clock);
  }

  Lane of(String group) {
    return byGroup.computeIfAbsent(
        group,
        _ ->
            new Lane(
                group, groups, window.new Share(), clock, this::advance, new OwnKept(subscribers)));
  }

  Set<String> undeliveredValues() {
    return byGroup.values().stream().flatMap(Lane::undeliveredValues).collect(Collectors.toSet());
  }

  /** See {@link Lane#withdraw}. */
  void withdraw(Set<CompletableFuture<Verdict>> verdicts, Verdict failure) {
    if (!verdicts.isEmpty()) {
      List.copyOf(byGroup.values()).forEach(lane -> lane.withdraw(verdicts, failure));
    }
  }

  /** See {@link Lane#giveUpOnDisk}. */
  void giveUpOnDisk(String clientId) {
    List.copyOf(byGroup.values()).forEach(lane -> lane.giveUpOnDisk(clientId));
  }

  void tick() {
    byGroup.values().removeIf(Lane::isIdle);
    inTurn().forEach(Lane::resume);
  }

  private void advance() {
    inTurn().forEach(Lane::advance);
  }

  /** The one that has waited longest has the first call on the window. */
  private List<Lane> inTurn() {
    List<Lane> all = new ArrayList<>(byGroup.values());
    all.sort(Comparator.comparingLong(Lane::movedMs));
    return all;
  }
}

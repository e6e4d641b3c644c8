package harrow.node.clients;

import harrow.protocol.api.Bulk;
import harrow.store.Kept;
import harrow.store.Replicas;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Passes on what the store says, and remembers what it has said of each group. */
final class StoreOutputs implements Replicas.Outputs {
  private final StoreDesk desk;
  private final Bulk bulk;
  private final Map<String, Kept.Summary> summaries = new HashMap<>();
  private final Map<String, Long> valueBytes = new HashMap<>();
  private final Map<String, String> failures = new HashMap<>();

  /** The groups that have records on this disk, which are offered whenever the node is a member. */
  private final Set<String> stocked = new HashSet<>();

  StoreOutputs(StoreDesk desk, Bulk bulk) {
    this.desk = desk;
    this.bulk = bulk;
  }

  boolean hasRecordsOf(String group) {
    return stocked.contains(group);
  }

  boolean hasRecords() {
    return !stocked.isEmpty();
  }

  @Override
  public void send(String group, long neighbour, int topic, List<byte[]> pieces) {
    bulk.send(group, neighbour, topic, pieces);
  }

  @Override
  public void detour(String group, Set<String> members) {
    bulk.detour(group, members);
  }

  @Override
  public void changed(String group) {
    stocked.add(group);
    if (desk.find(group) instanceof GroupStore at) {
      at.onChanged();
      desk.wake();
    }
  }

  @Override
  public void kept(String group, Kept.Summary summary) {
    stocked.add(group);
    summaries.put(group, summary);
    desk.engage(group).kept.onChanged();
    desk.wake();
  }

  @Override
  public void sized(String group, long bytes) {
    valueBytes.put(group, bytes);
  }

  @Override
  public void failing(String group, @Nullable String reason) {
    failures.compute(group, (_, _) -> reason);
    if (desk.find(group) instanceof GroupStore at) {
      at.kept.onChanged();
      at.wills.restore();
      desk.wake();
    }
  }

  @Override
  public void hasClocks(String group, long membership) {
    if (desk.find(group) instanceof GroupStore at) {
      at.onClocks(membership);
      at.onChanged();
      desk.wake();
    }
  }

  @Override
  public void hasOthersClocks(String group, long membership) {
    if (desk.find(group) instanceof GroupStore at) {
      at.onOthersClocks(membership);
      desk.wake();
    }
  }

  @Nullable String failureOf(String group) {
    return desk.isDiskOverdue()
        ? desk.whyOverdue()
        : failures.getOrDefault(group, desk.inheritance.failure());
  }

  /** Nobody uses the group's store any more, so its thread may forget it. */
  void forget(String group) {
    desk.store.write(
        replicas -> replicas.leave(group),
        answer -> {
          if (Objects.equals(answer.value(), false)) {
            failures.remove(group);
          }
        });
  }

  List<StoreUsage> usage(Set<String> joined, ToLongFunction<String> keepChatS) {
    Set<String> named = new TreeSet<>(summaries.keySet());
    named.addAll(valueBytes.keySet());
    named.addAll(desk.isDiskOverdue() ? desk.groups() : failures.keySet());
    joined.stream()
        .filter(group -> keepChatS.applyAsLong(group) > 0 || desk.inheritance.failure() != null)
        .forEach(named::add);
    return named.stream().map(group -> usage(group, keepChatS.applyAsLong(group))).toList();
  }

  private StoreUsage usage(String group, long keepChatS) {
    Kept.Summary kept = summary(group);
    return new StoreUsage(
        group,
        kept.messages(),
        kept.bytes(),
        valueBytes.getOrDefault(group, 0L),
        kept.soleHolder(),
        Objects.requireNonNullElse(failureOf(group), ""),
        keepChatS);
  }

  List<String> groupsWithMessages() {
    return summaries.keySet().stream().filter(group -> summary(group).messages() > 0).toList();
  }

  Kept.Summary summary(String group) {
    return summaries.getOrDefault(group, Kept.Summary.NONE);
  }
}

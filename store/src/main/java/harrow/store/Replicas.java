package harrow.store;

import static harrow.protocol.station.Agenda.MS;

import harrow.crypto.Identity;
import harrow.crypto.Revocation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's whole store, without threads, clocks or files of its own. One thread drives it: any work
 * within {@link #transact}, and then {@link #advance}.
 */
public final class Replicas {
  /** So many groups that are due share a transaction, and so its syncs. */
  private static final int GROUPS_IN_TRANSACTION = 64;

  /** Of the groups that nobody uses, so many stay in memory, at up to 20 kB each. */
  private static final int MAX_UNUSED = 512;

  /** A group that cannot even tell its neighbours of a failure tries again after this. */
  private static final long RETRY_US = 100 * MS;

  /**
   * What the store does to the world. Nothing is said until what it rests on has been committed.
   */
  public interface Outputs {
    /** See {@link harrow.protocol.api.Bulk#send}. */
    void send(String group, long neighbour, int topic, List<byte[]> pieces);

    /** These members are to be neighbours besides those in the tree. */
    void detour(String group, Set<String> members);

    /** Watchers have something to read. */
    void changed(String group);

    /** The group's clock has followed those of all the members that this membership can reach. */
    void hasClocks(String group, long membership);

    /** The same, and those members were more than this one. */
    default void hasOthersClocks(String group, long membership) {}

    /** The group's kept messages or their receipts have changed. */
    default void kept(String group, Kept.Summary summary) {}

    /** The group's values and claims now take so many bytes. */
    default void sized(String group, long bytes) {}

    /** The disk takes nothing of the group for that reason or, if it is null, does so again. */
    default void failing(String group, @Nullable String reason) {}
  }

  /**
   * What all groups share.
   *
   * @param device gives this device, which may take a wider credential at any time (G11)
   * @param serials gives rising numbers for messages and sessions
   * @param turns says whether another ask may be opened with a device
   */
  record Context(
      Supplier<Identity> device,
      Storage storage,
      Limits limits,
      Authors authors,
      Outputs outputs,
      Consumer<String> warn,
      Consumer<Runnable> afterCommit,
      LongSupplier serials,
      AskTurns turns,
      BegunFeeds begun,
      LongSupplier waitedUs) {
    Identity identity() {
      return device.get();
    }

    Context in(String group) {
      return new Context(
          () -> identity().in(group),
          storage,
          limits,
          authors,
          outputs,
          warn,
          afterCommit,
          serials,
          turns,
          begun,
          waitedUs);
    }
  }

  private final Context context;
  private final Map<String, Replica> byGroup = new LinkedHashMap<>();
  private final Map<String, Long> dueUs = new LinkedHashMap<>();
  private final Set<Replica> touched = new LinkedHashSet<>();
  private final List<Runnable> unsaid = new ArrayList<>();
  private final Caches caches = new Caches();
  private final FeedPager pager;
  private final Dormant dormant = new Dormant();
  private Predicate<String> isInUse = _ -> true;
  private int loads;
  private long lastSerial;
  private long replacements;
  private long waitedUs;
  private boolean inDoubt;

  /** Lines for the operator go to {@code warn}, and are repeated for as long as they are true. */
  public Replicas(
      Identity identity, Storage storage, Limits limits, Outputs outputs, Consumer<String> warn) {
    this(() -> identity, storage, limits, outputs, warn);
  }

  /** The same, for a device that may take a wider credential. */
  public Replicas(
      Supplier<Identity> device,
      Storage storage,
      Limits limits,
      Outputs outputs,
      Consumer<String> warn) {
    context =
        new Context(
            device,
            storage,
            limits,
            new Authors(device.get().authority()),
            outputs,
            warn,
            unsaid::add,
            () -> ++lastSerial,
            new AskTurns(this::asksOpen),
            new BegunFeeds(),
            () -> waitedUs);
    pager = new FeedPager(limits.feedsInMemory(), touched::add);
  }

  private long asksOpen(String group, String device) {
    return byGroup.get(group) instanceof Replica replica ? replica.asksTo(device) : 0;
  }

  /**
   * Lets all other groups leave memory, where they lose only what a restart would. The test is made
   * on the store's thread.
   */
  public void keepInMemory(Predicate<String> used) {
    isInUse = used;
  }

  /**
   * The groups for which anything was ever stored, each with the ids of its {@link Claims}. From
   * now on each is tended, a few at a time.
   */
  public Map<String, List<Long>> claimsByGroup() {
    Map<String, List<Long>> claims = new LinkedHashMap<>();
    for (String group : context.storage.groups()) {
      claims.put(group, context.storage.of(group).notes(NoteKinds.CLAIM));
      if (!byGroup.containsKey(group)) {
        dormant.add(group, Long.MIN_VALUE);
      }
    }
    return claims;
  }

  /** It is for use within the present transaction. */
  public Replica of(String group) {
    Replica replica = byGroup.computeIfAbsent(group, this::load);
    if (!replica.isFailing() && context.storage.damage() instanceof String reason) {
      replica.onRollback(reason);
    }
    touched.add(replica);
    caches.onJob(byGroup.values());
    pager.onUse(replica);
    dueUs.put(group, Long.MIN_VALUE);
    return replica;
  }

  private Replica load(String group) {
    loads++;
    dormant.remove(group);
    return new Replica(context.in(group), group);
  }

  private void unload(String group, Replica replica) {
    byGroup.remove(group);
    dueUs.remove(group);
    context.turns.forget(group);
    pager.forget(replica);
  }

  /** One that is failing stays, since it must yet say that it has recovered. */
  private void unloadUnused() {
    if (loads < GROUPS_IN_TRANSACTION) {
      return;
    }
    loads = 0;
    List<String> unused =
        byGroup.keySet().stream()
            .filter(group -> !isInUse.test(group) && !isFailing(group))
            .toList();
    for (String group : unused.subList(0, Math.max(0, unused.size() - MAX_UNUSED))) {
      dormant.add(group, dueUs.getOrDefault(group, Long.MIN_VALUE));
      unload(group, Objects.requireNonNull(byGroup.get(group)));
    }
  }

  /** The node has left the group. Returns whether it still tends records there that will expire. */
  public boolean leave(String group) {
    Replica replica = of(group);
    replica.beginMembership(0);
    boolean tended = replica.awaitsExpiry();
    if (!tended) {
      unload(group, replica);
    }
    return tended;
  }

  /** Takes the highest generation of each name that was lost, ahead of {@link #revoke}. */
  public void lose(Map<String, Integer> generations) {
    context.authors.lose(generations);
  }

  /** Takes the revocations that spare keys, ahead of {@link #revoke}. */
  public void spare(Map<String, Revocation> byName) {
    context.authors.spare(byName);
  }

  /** Takes the highest revoked generation of each name. */
  public void revoke(Map<String, Integer> generations) {
    context.authors.revoke(generations);
    byGroup.keySet().forEach(group -> of(group).onRevocation());
    dormant.wakeAll();
  }

  /**
   * Does the work and commits it. If the disk fails this says why, and none of the work is kept
   * unless it {@linkplain #isInDoubt is in doubt}.
   */
  public Optional<String> transact(Runnable work) {
    followFile();
    inDoubt = false;
    try {
      work.run();
      touched.forEach(Replica::beforeCommit);
      context.storage.commit();
      unsaid.forEach(Runnable::run);
      touched.forEach(Replica::onCommit);
      return Optional.empty();
    } catch (StorageFailure failure) {
      context.storage.rollBack();
      String reason = String.valueOf(failure.getMessage());
      touched.forEach(replica -> replica.onRollback(reason));
      inDoubt = failure.isInDoubt();
      if (inDoubt) {
        touched.forEach(Replica::announce);
      }
      context.warn.accept(reason);
      return Optional.of(reason);
    } finally {
      waitedUs = 0;
      unsaid.clear();
      touched.clear();
    }
  }

  /**
   * The work that follows has waited so long for the disk, and whatever it brings has aged
   * meanwhile.
   */
  public void afterWaiting(long durationUs) {
    waitedUs = durationUs;
  }

  /** Whether the last transaction failed in such a way that all of it may have been kept. */
  public boolean isInDoubt() {
    return inDoubt;
  }

  /** No group may go by what it remembers of a file that is gone. */
  private void followFile() {
    long latest = context.storage.replacements();
    if (latest != replacements) {
      replacements = latest;
      byGroup.values().forEach(Replica::onReplaced);
      dueUs.replaceAll((_, _) -> Long.MIN_VALUE);
      dormant.wakeAll();
    }
  }

  /** Does what is due, and returns when to be called next, on the storage's clock. */
  public long advance() {
    followFile();
    long nowUs = context.storage.nowUs();
    // Those whose turn it is to ask go first, or the last to ask would take it again.
    SequencedSet<String> due = new LinkedHashSet<>(context.turns.takeDue());
    dueUs.forEach((group, atUs) -> {
      if (atUs <= nowUs) {
        due.add(group);
      }
    });
    due.addAll(dormant.takeDue(nowUs, GROUPS_IN_TRANSACTION));
    List<String> failing = due.stream().filter(this::isFailing).toList();
    failing.forEach(due::remove);
    while (!due.isEmpty()) {
      advanceSome(due, nowUs);
    }
    // Each has a transaction of its own, so that damage to one group's records stops no other.
    failing.forEach(group -> advanceSome(new LinkedHashSet<>(List.of(group)), nowUs));
    unloadUnused();
    return context.turns.isAnyDue() || dormant.dueUs() <= nowUs
        ? nowUs
        : dueUs.values().stream().mapToLong(Long::longValue).reduce(dormant.dueUs(), Math::min);
  }

  private boolean isFailing(String group) {
    return byGroup.get(group) instanceof Replica replica && replica.isFailing();
  }

  /** Takes as many from the front as one transaction has room for. */
  private void advanceSome(SequencedSet<String> due, long nowUs) {
    List<String> begun = new ArrayList<>();
    Optional<String> failure =
        transact(() -> {
          while (!due.isEmpty() && begun.size() < GROUPS_IN_TRANSACTION) {
            begun.add(due.removeFirst());
            dueUs.put(begun.getLast(), of(begun.getLast()).advance());
          }
        });
    if (failure.isPresent()) {
      begun.forEach(group -> dueUs.put(group, nowUs + RETRY_US));
    }
  }
}

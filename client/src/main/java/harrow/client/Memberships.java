package harrow.client;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The groups that one connection is in, or is joining or leaving. It shares its session's lock. */
final class Memberships {
  private static final int VIEWS_REMEMBERED = 8;

  /** One group, from the join to its {@code left}. */
  static final class Membership {
    final CompletableFuture<Event.View> joined = new CompletableFuture<>();
    final CompletableFuture<Event.Left> left = new CompletableFuture<>();

    /** Whether a visit has become a join, if that was asked. */
    CompletableFuture<?> belongs = CompletableFuture.completedFuture(null);

    boolean leaving;

    // An outcome may name a view that has just been replaced.
    private final SequencedMap<String, List<Member>> views = new LinkedHashMap<>();

    void finish(Event.Left end) {
      joined.completeExceptionally(new HarrowException(end.reason()));
      left.complete(end);
    }
  }

  private final Object lock;
  private final Set<String> wanted;
  private final Store store;
  private final Map<String, Membership> byGroup = new LinkedHashMap<>();

  /** Keeps {@code wanted}, which outlives it, as the groups to be in when the node is back. */
  Memberships(Object lock, Set<String> wanted, Store store) {
    this.lock = lock;
    this.wanted = wanted;
    this.store = store;
  }

  @Nullable Membership find(String group) {
    synchronized (lock) {
      return byGroup.get(group);
    }
  }

  Membership begin(String group) {
    synchronized (lock) {
      return byGroup.computeIfAbsent(group, _ -> new Membership());
    }
  }

  @Nullable Membership onView(Event.View view) {
    synchronized (lock) {
      Membership membership = byGroup.get(view.group());
      if (membership != null) {
        keepWanting(view.group(), membership);
        membership.views.put(view.view(), view.members());
        if (membership.views.size() > VIEWS_REMEMBERED) {
          membership.views.pollFirstEntry();
        }
      }
      return membership;
    }
  }

  private void keepWanting(String group, Membership membership) {
    if (!membership.leaving) {
      wanted.add(group);
    }
  }

  /** The membership in which a send was made is asked first, since it may have ended. */
  List<Member> membersOf(String view, @Nullable Membership own) {
    synchronized (lock) {
      if (own != null && own.views.get(view) instanceof List<Member> members) {
        return members;
      }
      return byGroup.values().stream()
          .flatMap(membership -> Stream.ofNullable(membership.views.get(view)))
          .findFirst()
          .orElse(List.of());
    }
  }

  @Nullable Membership onLeft(Event.Left left) {
    synchronized (lock) {
      Membership membership = byGroup.remove(left.group());
      if (!left.nodeWentAway()) {
        wanted.remove(left.group());
      } else if (membership != null) {
        keepWanting(left.group(), membership);
      }
      if (membership != null && membership.leaving) {
        store.unwatch(left.group());
      }
      return membership;
    }
  }

  @Nullable Membership forgetIfJoining(String group) {
    synchronized (lock) {
      Membership membership = byGroup.get(group);
      return membership == null || membership.joined.isDone() ? null : byGroup.remove(group);
    }
  }

  /** The connection has ended. Returns those that it had. */
  Map<String, Membership> endAll() {
    synchronized (lock) {
      Map<String, Membership> lost = new HashMap<>(byGroup);
      byGroup.forEach(this::keepWanting);
      byGroup.clear();
      return lost;
    }
  }
}

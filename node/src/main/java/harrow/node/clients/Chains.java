package harrow.node.clients;

import harrow.protocol.api.Priority;
import harrow.store.Refusal;
import harrow.store.Replica;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends and puts that their client has chained, so that none passes one that this node fails. */
final class Chains {
  static final String BROKEN = "an earlier request of its chain has failed";

  /**
   * A broken chain matters until its client has heard of that. Overflow forgets the one that broke
   * first.
   */
  private static final int MAX_BROKEN = 16_384;

  private record Name(long client, String group, Priority priority, String chain) {}

  /** Its requests are in the order of their tokens. */
  final class Chain {
    private final Name name;
    private int open;
    private Store.@Nullable Ticket lastWrite;

    /** The first that has failed. The store's thread reads it. */
    private volatile long brokenAt = Long.MAX_VALUE;

    private Chain(Name name) {
      this.name = name;
    }

    boolean bars(long token) {
      return token > brokenAt;
    }

    void onFailed(long token) {
      if (brokenAt == Long.MAX_VALUE) {
        broken.add(this);
        if (broken.size() > MAX_BROKEN) {
          broken.remove().forget();
        }
      }
      brokenAt = Math.min(brokenAt, token);
    }

    void onAnswered() {
      if (--open == 0) {
        lastWrite = null;
        if (brokenAt == Long.MAX_VALUE) {
          forget();
        }
      }
    }

    private void forget() {
      byName.remove(name, this);
    }

    /** The store may come to it before the driving thread has heard how the one before ended. */
    <T> Store.Ticket write(
        StoreJobs jobs, long token, Function<Replica, T> work, Consumer<Store.Answer<T>> done) {
      // It lets go of that one, or a busy chain would hold all its writes.
      Queue<Store.Ticket> before = new ArrayDeque<>(Stream.ofNullable(lastWrite).toList());
      Store.Ticket ticket =
          jobs.write(
              name.group,
              replica -> {
                if (bars(token)
                    || (before.poll() instanceof Store.Ticket last && last.hasFailed())) {
                  throw new Refusal(BROKEN);
                }
                return work.apply(replica);
              },
              done);
      lastWrite = ticket;
      return ticket;
    }
  }

  private final Map<Name, Chain> byName = new HashMap<>();
  private final Queue<Chain> broken = new ArrayDeque<>();

  boolean isEmpty() {
    return byName.isEmpty();
  }

  /** Returns null if the request names none. */
  @Nullable Chain open(Session session, Request.Send request) {
    if (request.chain().isEmpty()) {
      return null;
    }
    Name name = new Name(session.id, request.group(), request.priority(), request.chain());
    Chain chain = byName.computeIfAbsent(name, Chain::new);
    chain.open++;
    return chain;
  }
}

package harrow.client;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A {@link Client}'s way to the values, claims and wills of the groups that it has joined. Any
 * thread may call it, and no call blocks.
 *
 * <p>A future fails with a {@link HarrowException} if the node refuses, and then nothing was
 * stored. It also fails if the node goes away first, and then the request may or may not have been
 * stored.
 */
public final class Store {
  private final Supplier<Session> session;
  private final Consumer<Runnable> callbacks;
  private final Map<String, Consumer<StoreEvent>> watchers = new ConcurrentHashMap<>();
  private volatile Optional<Consumer<StoreEvent.Live>> hearer = Optional.empty();

  /** Watchers are run through {@code callbacks}, as the client's listener is. */
  Store(Supplier<Session> session, Consumer<Runnable> callbacks) {
    this.session = session;
    this.callbacks = callbacks;
  }

  /** Gives a key a value. The future completes once that is on the node's disk. */
  public CompletableFuture<Stored> put(Put put) {
    return session.get().put(put);
  }

  /** Says that the name is now connected through this client, which voids its earlier wills. */
  public CompletableFuture<Stamp> claim(String group, String name) {
    return claim(group, name, Optional.empty());
  }

  /** Claims the name, with a will that the node fires if the claim ends without a release. */
  public CompletableFuture<Stamp> claim(String group, String name, Will will) {
    return claim(group, name, Optional.of(will));
  }

  private CompletableFuture<Stamp> claim(String group, String name, Optional<Will> will) {
    return session.get().store(group, StoreWire.claim(group, name, will)).thenApply(Stored::stamp);
  }

  /**
   * Claims like {@link #claim(String, String, Will)}, but a node whose disk is full holds the will
   * in memory until it has room. A crash of the node before that loses it.
   */
  public CompletableFuture<Stamp> claimEvenUnsaved(String group, String name, Will will) {
    var request = StoreWire.claim(group, name, Optional.of(will)).put("even_unsaved", true);
    return session.get().store(group, request).thenApply(Stored::stamp);
  }

  /** Ends a claim, and has its will fired or discarded. The future gives the claim's stamp. */
  public CompletableFuture<Stamp> release(String group, String name, boolean fire) {
    return session
        .get()
        .store(group, StoreWire.release(group, name, fire))
        .thenApply(Stored::stamp);
  }

  /**
   * Tells the watcher of every value in the group and then of each change, on the listener's
   * thread. It begins again whenever the client joins the group, until {@link Client#leave}. It
   * replaces any earlier watcher of that group.
   */
  public void watch(String group, Consumer<StoreEvent> watcher) {
    watchers.put(group, watcher);
    session.get().watch(group);
  }

  /**
   * Has the group's watcher told {@link StoreEvent.CaughtUp} once more, when the node has all that
   * its present view holds, as after a heal. No snapshot comes.
   */
  public void catchUp(String group) {
    session.get().catchUp(group);
  }

  /**
   * Tells of the live values in groups that are not watched, on the listener's thread. Otherwise
   * those reach the client's listener as plain messages, without their keys.
   */
  public void listen(Consumer<StoreEvent.Live> hearer) {
    this.hearer = Optional.of(hearer);
  }

  /** Returns false if it is for the client's listener. */
  boolean takeLive(StoreEvent.Live live) {
    if (watches(live.value().group())) {
      tell(live.value().group(), live);
      return true;
    }
    hearer.ifPresent(each -> callbacks.accept(() -> each.accept(live)));
    return hearer.isPresent();
  }

  boolean watches(String group) {
    return watchers.containsKey(group);
  }

  void unwatch(String group) {
    watchers.remove(group);
  }

  void tell(String group, StoreEvent event) {
    Consumer<StoreEvent> watcher = watchers.get(group);
    if (watcher != null) {
      callbacks.accept(() -> watcher.accept(event));
    }
  }
}

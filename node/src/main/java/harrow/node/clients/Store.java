package harrow.node.clients;

import harrow.store.Replicas;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The node's store as the driving thread sees it. No call waits for the disk. */
public interface Store {
  /**
   * How a job ended.
   *
   * @param value what it returned, if it got so far, even if that could not be committed
   * @param reason why it was not committed, or null if it was
   * @param refused whether the reason is a {@link Refusal}'s, and not a failure of the disk
   * @param inDoubt whether it may have been committed in spite of the reason
   */
  record Answer<T>(@Nullable T value, @Nullable String reason, boolean refused, boolean inDoubt) {
    public Answer(@Nullable T value, @Nullable String reason, boolean refused) {
      this(value, reason, refused, false);
    }

    /** Takes the value if it was committed, and otherwise the reason. */
    void match(Consumer<T> committed, Consumer<String> failed) {
      if (reason != null) {
        failed.accept(reason);
      } else {
        committed.accept(Objects.requireNonNull(value));
      }
    }
  }

  /** A write that has been handed over. */
  interface Ticket {
    /** Returns whether it had not begun. If so it never will, and is answered as refused. */
    boolean cancel();

    /** Whether it was refused or undone. Only the work of a later write may ask. */
    default boolean hasFailed() {
      return false;
    }
  }

  /** Whether an earlier run may have stored anything. */
  boolean mayHoldRecords();

  /** See {@link harrow.store.Storage#isSlow}. */
  default boolean isSlow() {
    return false;
  }

  /** It grows with each commit that reaches the disk, even one that answers no job. */
  default long commits() {
    return 0;
  }

  /** Whether it is reading the whole file, as it does before its first job. */
  default boolean isChecking() {
    return false;
  }

  /** The wall clock by which it stamps, or 0 if it has none. */
  default long wallUs() {
    return 0;
  }

  /**
   * Writes are done in the order given, and are answered in that order once they are on the disk.
   */
  <T> Ticket write(Function<Replicas, T> work, Consumer<Answer<T>> done);

  /** A read sees only what is on the disk, and is answered after every write that it sees. */
  <T> void read(Function<Replicas, T> work, Consumer<Answer<T>> done);

  /** That group is in use, and so must stay in the store's memory. */
  default void hold(String group) {}

  default void releaseAllBut(Set<String> groups) {}

  /** Gives the answers that have come, and whatever else the store has said. */
  void poll(Replicas.Outputs outputs);
}

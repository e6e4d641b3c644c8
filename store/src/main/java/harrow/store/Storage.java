package harrow.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where records are kept, and the time by which they age. Any call may throw {@link
 * StorageFailure}.
 */
public interface Storage {
  /** Time that has surely passed. It never runs backwards or fast, even across restarts. */
  long nowUs();

  /** The machine's wall clock, which may be wrong by decades. */
  long wallUs();

  /** The groups for which anything was ever stored. */
  List<String> groups();

  GroupStorage of(String group);

  /**
   * Grows when what is stored has been removed or replaced from outside, as by a restore. It never
   * throws.
   */
  default long replacements() {
    return 0;
  }

  /** Why any answer may be short, or null. It then has no room, and commits no change. */
  default @Nullable String damage() {
    return null;
  }

  /** Whether its commits take so long that others had better not wait for them. */
  default boolean isSlow() {
    return false;
  }

  /** Whether the largest message would fit. */
  default boolean hasRoom() {
    return true;
  }

  /** Makes all changes since the last commit durable, or throws. */
  void commit();

  /** Undoes all changes since the last commit, unless they are in doubt. It never throws. */
  void rollBack();
}

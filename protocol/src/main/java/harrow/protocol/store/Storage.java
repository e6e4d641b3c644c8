package harrow.protocol.store;

import java.util.List;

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

  /** Makes all changes since the last commit durable, or throws. */
  void commit();

  /** Undoes all changes since the last commit. It never throws. */
  void rollBack();
}

package harrow.protocol.store;

import org.jspecify.annotations.Nullable;

/** The disk is full or damaged, and the open transaction must be rolled back. */
public final class StorageFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The reason is one line for people. */
  public StorageFailure(String reason, @Nullable Throwable cause) {
    super(reason, cause);
  }
}

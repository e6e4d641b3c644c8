package harrow.store;

import org.jspecify.annotations.Nullable;

/** The disk is full or damaged, and the open transaction must be rolled back. */
public final class StorageFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean inDoubt;

  /** The reason is one line for people. */
  public StorageFailure(String reason, @Nullable Throwable cause) {
    this(reason, cause, false);
  }

  private StorageFailure(String reason, @Nullable Throwable cause, boolean inDoubt) {
    super(reason, cause);
    this.inDoubt = inDoubt;
  }

  /** For a commit that the disk may hold although it has failed. */
  public static StorageFailure inDoubt(String reason, @Nullable Throwable cause) {
    return new StorageFailure(reason, cause, true);
  }

  boolean isInDoubt() {
    return inDoubt;
  }
}

package harrow.bridge;

import java.util.Optional;
import java.util.OptionalLong;

/** A publication, with the time from which its expiry counts. */
record Dated(Publication publication, long sinceMs) {
  static final long NEVER = Long.MAX_VALUE;

  /** The first time at which {@link #at} gives nothing. */
  long expiresAtMs() {
    OptionalLong expiryS = publication.expiryS();
    return expiryS.isEmpty() ? NEVER : sinceMs + 1000 * Math.max(1, expiryS.getAsLong());
  }

  /** Returns it with the time that it has left, or nothing if it has expired. */
  Optional<Publication> at(long nowMs) {
    return publication.after(nowMs - sinceMs);
  }
}

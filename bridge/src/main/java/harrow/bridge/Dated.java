package harrow.bridge;

import java.util.Optional;

/** A publication, with the time from which its expiry counts. */
record Dated(Publication publication, long sinceMs) {
  /** Returns it with the time that it has left, or nothing if it has expired. */
  Optional<Publication> at(long nowMs) {
    return publication.after(nowMs - sinceMs);
  }
}

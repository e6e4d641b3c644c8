package harrow.store;

import java.util.Locale;

/** Why a reader goes without some of an author's kept messages (H12). Each states what is known. */
public enum GapReason {
  /** Some node has seen those very messages expire. */
  EXPIRED,

  /** Their author has been revoked, so no holder passes them on. */
  REVOKED,

  /** No holder within reach had them when later ones were told. They may still come. */
  OUT_OF_REACH,

  /** They do not list this device, and nobody can show that they are older than it is. */
  MAY_HAVE_BELONGED,

  /** This disk's copies were damaged. They may be fetched again. */
  DAMAGED,

  /** They have yet to come, and no later one has been told. Only a listing says so. */
  PENDING;

  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }
}

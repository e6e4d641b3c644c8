package harrow.lab.record;

import java.util.Locale;

/** What can be broken: the promises, the client API's own rules, a node, and the lab. */
public enum Promise {
  /** A node threw, or died by itself. */
  NODE_FAILURE,
  ONE_KEY,
  ONLY_MEMBERS,
  ONE_ORDER,
  STABLE_IS_SAVED,
  HELD_OR_REFUSED,
  RESTART_IS_NEW,
  KEPT_IS_NOT_LOST,
  /** Exactly one outcome for each send, no error for a good request, no one put out for nothing. */
  CLIENT_API,
  DEADLINES,
  /** The lab read too slowly, and so itself caused what it saw. Such a run cannot pass either. */
  LAB_FELL_BEHIND;

  public String key() {
    return name().toLowerCase(Locale.ROOT);
  }
}

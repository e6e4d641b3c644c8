package harrow.security.attack;

/** Who attacks a group from outside its view. */
enum Intruder {
  /** Granted the group, by an authority of its own. */
  OUTSIDER,
  /** Enrolled, and granted other groups only. */
  UNGRANTED,
  /** Stolen while a member, with its sessions and its view's key, and revoked since. */
  REVOKED,
  /** A member once, with that view's key. It is still granted the group, and has not joined. */
  FORMER
}

package harrow.protocol.roster;

/** How many children a group's parents should have (T13). The root decides it. */
public enum Fan {
  /** Few levels, since each adds to every wait. */
  WIDE,
  /** Few children within sites. Between them an uplink may be thin, and must not be given more. */
  NARROW_IN_SITES,
  /** Few children everywhere, since each is a good part of a processor's work. */
  NARROW
}

package harrow.node.udp;

/**
 * A time for which the node chose not to look at its sockets. It is no part of any round trip, and
 * would lengthen every deadline that is reckoned from one. Being woken late is, and stays counted.
 */
public record Rest(long fromUs, long untilUs) {
  public static final Rest NONE = new Rest(0, 0);

  /** The time to tell the protocol for a datagram of that age. It is never before the rest. */
  public long arrivalUs(long nowUs, long ageUs) {
    long cameUs = nowUs - ageUs;
    // One from before the rest was sent while we worked, or else the wall clock has been set.
    boolean believable = cameUs >= fromUs - (untilUs - fromUs) && cameUs < untilUs;
    return believable ? Math.max(fromUs, nowUs - (untilUs - Math.max(cameUs, fromUs))) : nowUs;
  }
}

package harrow.protocol.roster;

import harrow.protocol.station.Contact;

/**
 * The order in which a group's members stand for the head of its tree; lower is better (T1).
 *
 * <p>A better {@link UplinkClass} comes first, since a root sends every message to every site.
 * Sites of one class are shuffled for each group, which spreads the roots over their uplinks.
 * Within a site the faster {@link Machine} comes first. That order is the same for all groups, so
 * that they share links and therefore packets.
 */
public final class Rank {
  private static final int NODE_BITS = 39;
  private static final int NAME_BITS = NODE_BITS - Machine.GRADE_BITS;
  private static final int SITE_BITS = 21;
  private static final int HASH_BITS = SITE_BITS + NODE_BITS;

  /**
   * The three bits above those hold the uplink's class, or from this value on a provisional one.
   */
  private static final int PROVISIONAL = UplinkClass.values().length;

  private Rank() {}

  /**
   * The node's rank if its uplink is ample and its machine ordinary, as it is taken to be where
   * only its contact is known.
   */
  public static long of(String group, Contact contact) {
    long site = mix(mix(0, group), contact.site()) >>> (Long.SIZE - SITE_BITS);
    long rank = site << NODE_BITS | ofName(contact.name());
    return on(Machine.ORDINARY, behind(UplinkClass.AMPLE, rank));
  }

  /** The same node's rank on that machine. */
  public static long on(Machine machine, long rank) {
    long grades = (1L << NODE_BITS) - (1L << NAME_BITS);
    return (rank & ~grades) | (long) machine.grade() << NAME_BITS;
  }

  /** The same node's rank behind an uplink of that class. */
  public static long behind(UplinkClass uplink, long rank) {
    return withClass(uplink.code(), rank);
  }

  private static long withClass(long code, long rank) {
    return code << HASH_BITS | (rank & ((1L << HASH_BITS) - 1));
  }

  /** For a joiner that may yet find itself in another site. Any view's members outrank it. */
  public static long provisional(long rank) {
    long code = PROVISIONAL + (rank >>> HASH_BITS) - UplinkClass.AMPLE.code();
    return withClass(Math.clamp(code, PROVISIONAL, 7), rank);
  }

  public static boolean isProvisional(long rank) {
    return rank >>> HASH_BITS >= PROVISIONAL;
  }

  /** The part of a node's rank that stays the same in any site, and on any machine. */
  public static long ofName(String name) {
    return ofNode(name) >>> Machine.GRADE_BITS;
  }

  /** A hash of a name, by which nodes on like machines rank within any site. */
  public static long ofNode(String name) {
    return mix(0, name) >>> (Long.SIZE - NODE_BITS);
  }

  /** Whether two ranks are one node's, before and after it found its site. */
  public static boolean sameNode(long rank, long other) {
    return (rank ^ other) << (Long.SIZE - NAME_BITS) == 0;
  }

  public static boolean sameSite(long rank, long other) {
    return rank >>> NODE_BITS == other >>> NODE_BITS;
  }

  /** How much one member likes another as a parent. It does not change as others come and go. */
  static long affinity(long rank, long other) {
    return scramble(scramble(rank << (Long.SIZE - NAME_BITS)) + (other << (Long.SIZE - NAME_BITS)));
  }

  /** The same between sites, where it differs from group to group. */
  static long siteAffinity(long rank, long other) {
    return scramble(scramble(rank >>> NODE_BITS) + (other >>> NODE_BITS));
  }

  private static long mix(long seed, String text) {
    long hash = seed;
    for (int i = 0; i < text.length(); i++) {
      hash = (hash ^ text.charAt(i)) * 0x100000001b3L;
    }
    return scramble(hash);
  }

  /** SplitMix64's finaliser. Ranks only need to be spread; no secret rests on them. */
  private static long scramble(long value) {
    long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}

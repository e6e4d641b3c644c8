package harrow.protocol.api;

import harrow.crypto.Revocation;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Carries the store's exchange between neighbours, in whatever room the groups' messages leave.
 * Pieces may come in any order, and some may be lost.
 */
public interface Bulk {
  /** A piece fits one packet, so an urgent message never waits behind more. */
  int MAX_PIECE_BYTES = 1200;

  /**
   * An offer is lost if it comes before its receiver has installed the view, so the first repeat is
   * soon.
   */
  long FIRST_REPEAT_US = 250_000;

  /** An outsider must be absent at two looks so far apart, since most are only about to join. */
  long LOOK_US = 4_000_000;

  /**
   * A view, and this member's place in its tree.
   *
   * @param members their names, in the order that all of them have
   * @param parent empty at the root
   * @param branches the parent and the children
   */
  record View(long id, List<String> members, String parent, Set<String> branches) {
    public View(long id, List<String> members) {
      this(id, members, "", Set.of());
    }
  }

  /** A device on the other side of the edge of the view, and the generation that it has proved. */
  record Outsider(Neighbour neighbour, int generation) {}

  /** What is heard of the groups that have been opened. No method may call the protocol. */
  interface Listener {
    /** The group is now in that view, and these are all of its neighbours. */
    void onNeighbours(String group, View view, List<Neighbour> neighbours);

    void onPiece(String group, long neighbour, byte[] piece);

    /**
     * At a member, these are the devices within reach that belong and are not in the view. At such
     * a device they are the members that hold something for it, and are told again with each offer.
     */
    default void onOutsiders(String group, boolean isMember, List<Outsider> outsiders) {}

    /** That peer has been started again, perhaps on an old or empty disk. */
    default void onRestarted(String device) {}

    /** The machine's wall clock, or 0 if it has none. */
    default long wallUs() {
      return 0;
    }
  }

  /** Until there is a listener, all pieces are ignored. */
  void listen(Listener listener);

  /**
   * Reports a group's neighbours until the node leaves it. A piece from a neighbour does so too.
   */
  void open(String group);

  /**
   * Compares wall clocks with the parent, and has the group opened if they differ. Returns false if
   * it must be tried again.
   */
  boolean checkClock(String group, long wallUs);

  /** Names the members that are to be neighbours besides those in an open group's tree. */
  void detour(String group, Set<String> members);

  /**
   * Queues pieces in place of any of that topic that have not left, or after them if each stands
   * alone. Lower topics go first.
   */
  void send(String group, long neighbour, int topic, List<byte[]> pieces);

  /** The highest revoked generation of each name. It is the same object until that changes. */
  Map<String, Integer> revoked();

  /** The time of the engine's latest input, which is that of any event that it is emitting. */
  long nowUs();

  /** The same for those that were revoked as lost (R8). It changes only with {@link #revoked}. */
  Map<String, Integer> lost();

  /** By name, the revocations that spare keys (X1). It changes only with {@link #revoked}. */
  Map<String, Revocation> sparing();

  /**
   * It is the same object until something changes, and {@link Belonging#UNKNOWN} outside the group.
   */
  Belonging belonging(String group);
}

package harrow.protocol.api;

import harrow.crypto.Credential;
import java.util.List;

/**
 * One node's whole protocol, without sockets, threads or clocks. One thread drives it: any number
 * of inputs, then {@link #advance}. Times are microseconds on any clock that never runs backwards.
 */
public interface Protocol {
  /** Raise it with any change to what nodes say to each other (S15). */
  byte WIRE_VERSION = 9;

  /** No datagram is longer: it fits a 1,500-byte MTU under IPv6. */
  int MAX_DATAGRAM_BYTES = 1452;

  int MOST_PRESSURE = 3;

  /** A datagram arrived. The array may be reused as soon as this returns. */
  void receive(long nowUs, Address from, byte[] datagram, int length);

  /**
   * Becomes a new member of a group, to which this device then belongs. After {@link #leave}, wait
   * for {@link Event.Left} first.
   *
   * @throws IllegalArgumentException with a reason for a person, if it is not granted or joined
   *     already
   */
  void join(long nowUs, String group);

  /** The same as {@link #join}, for a device that is only passing and need not belong. */
  default void visit(long nowUs, String group) {
    join(nowUs, group);
  }

  /** From now on this device belongs to the group that it is visiting. */
  default void belong(long nowUs, String group) {}

  /**
   * Ends this device's belonging to a group, though not its membership. It may be called again.
   *
   * @return some members that have noted it so far
   * @throws IllegalArgumentException with a reason for a person, if the group is not granted
   */
  default List<String> resign(long nowUs, String group) {
    return List.of();
  }

  /** Leaves politely, and still belongs. Ends with {@link Event.Left}, which repeats the reason. */
  void leave(long nowUs, String group, String reason);

  /** The leaves that are under way end by then, unconfirmed if need be. */
  default void endLeavesBy(long deadlineUs) {}

  /** Ends with exactly one {@link Event.Outcome}, perhaps before this returns. */
  void send(long nowUs, String group, Send send);

  /** Refuses the sends of one client that are still held. */
  void withdraw(long nowUs, String group, long client);

  /** Refuses that send if it is still held. */
  default void retract(long nowUs, String group, long token) {}

  /** While on, deliveries go on but are not acknowledged, which soon stops the group's senders. */
  void throttle(long nowUs, String group, boolean on);

  /**
   * Takes a signed revocation, and spreads it.
   *
   * @throws IllegalArgumentException with a reason for a person, if our authority did not sign it
   */
  void revoke(long nowUs, byte[] statement);

  /**
   * Takes a credential of our authority with more grants, and disturbs no membership.
   *
   * @throws IllegalArgumentException with a reason for a person, unless it widens the one in use
   */
  default void widen(long nowUs, Credential wider) {}

  /**
   * Tries for a few seconds to reach an address; {@link #status} shows what came of it.
   *
   * @param asker tells one client from another, since the path is measured afresh for each
   * @throws IllegalArgumentException with a reason for a person, if too many are being tried
   */
  void probe(long nowUs, long asker, Address address);

  /**
   * Adds a peer to those given at the start, by all the addresses of its name, and returns whether
   * it is known to answer at any.
   */
  default boolean seek(long nowUs, Address... peer) {
    return false;
  }

  /** Stops seeking a peer at an address to which its name no longer leads. */
  default void forget(Address former) {}

  /** Does all that is due, sends what should go out, and returns when to be called next. */
  long advance(long nowUs);

  /**
   * Inputs may be left unread until this time, which is past or up to a tenth of a second off. They
   * would only be batched until then, and each wake-up costs.
   */
  default long restsUntilUs() {
    return Long.MIN_VALUE;
  }

  /** The datagrams just sent had left only by that time, so long after the time that they bear. */
  default void heldUp(long nowUs, long forUs) {}

  /** The next datagram to {@link #receive} had by that time been in the socket for so long. */
  default void waited(long nowUs, long forUs) {}

  /**
   * How short of processor time the node is: 0 if it is not, and at most {@link #MOST_PRESSURE}.
   */
  default int pressure() {
    return 0;
  }

  /** The way for the store's exchange. */
  Bulk bulk();

  /** Who is missing from a group's view, without the cost of a whole {@link #status}. */
  default Status.Absence absence(String group) {
    return Status.Absence.UNKNOWN;
  }

  /** Whether this device has joined that group and not resigned since, as far as its node knows. */
  default boolean belongs(String group) {
    return false;
  }

  /** Whether this device is known to have resigned. An emptied disk knows neither. */
  default boolean hasLeft(String group) {
    return false;
  }

  /**
   * Whether this device had joined that group before its node last started, or, if {@code passing},
   * {@linkplain #expectVisitor expected a visitor} then.
   */
  default boolean wasInEarlierRun(String group, boolean passing) {
    return false;
  }

  /**
   * Asks the members whether this device belonged to the group before this run, in case its disk
   * has lost that. If one says so, {@link #wasInEarlierRun} comes to hold.
   */
  default void askAboutEarlierRuns(long nowUs, String group) {}

  /** Notes on disk whether a client that is passing in that group may come back in a later run. */
  default void expectVisitor(String group, boolean expected) {}

  Status status(long nowUs);

  /** The same with an empty list of groups or of peers, if that is quicker. */
  default Status status(long nowUs, boolean withGroups, boolean withPeers) {
    return status(nowUs);
  }
}

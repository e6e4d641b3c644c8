package harrow.node.clients;

/** How far a client has heard a group: its last view, and the last number in it, or 0. */
public record Position(String view, long seq) {
  /** Of a client that was put out, which has missed whatever it had no room for. */
  static final Position LOST = new Position("", 0);

  /** Of a client that says neither how far it had heard, nor that it is new to the group. */
  public static final Position UNSAID = new Position("", -1);
}

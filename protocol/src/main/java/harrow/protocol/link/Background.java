package harrow.protocol.link;

/** The kinds of traffic that leave a link's room to messages, all but a least share (L21). */
public enum Background {
  /** No message is confirmed without these, so they take any room, and a larger share. */
  CREDENTIALS(2),
  /** Sealed messages that another group has long kept off the link. They ask only then (O14). */
  SENDS(4),
  REGISTER(8),
  STORE(8);

  /** The share is one part in so many of the known rate, which is half of a full uplink's. */
  final int parts;

  Background(int parts) {
    this.parts = parts;
  }
}

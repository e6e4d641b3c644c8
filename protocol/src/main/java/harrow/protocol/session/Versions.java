package harrow.protocol.session;

/** The wire versions that a node speaks. Two nodes use the newest that both do (S15). */
record Versions(int oldest, int newest) {
  static final Versions SPOKEN = new Versions(Packets.VERSION, Packets.VERSION);

  boolean overlaps(Versions other) {
    return Math.max(oldest, other.oldest) <= Math.min(newest, other.newest);
  }
}

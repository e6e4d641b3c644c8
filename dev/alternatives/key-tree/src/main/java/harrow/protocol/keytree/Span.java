package harrow.protocol.keytree;

/** The members at consecutive places: a node of the binary tree, or a branch of the roll call's. */
record Span(int from, int to) {
  int size() {
    return to - from;
  }

  /** The member that computes and publishes this node's key. */
  int sponsor() {
    return from;
  }

  boolean holds(int place) {
    return from <= place && place < to;
  }

  boolean covers(Span other) {
    return from <= other.from && other.to <= to;
  }

  boolean meets(Span other) {
    return from < other.to && other.from < to;
  }

  /** What is left without a half. */
  Span without(Span half) {
    return half.from == from ? new Span(half.to, to) : new Span(from, half.from);
  }
}

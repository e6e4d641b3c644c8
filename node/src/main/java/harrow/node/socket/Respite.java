package harrow.node.socket;

/**
 * Keeps a client that repeats what was refused from taking the time that would make room for it. A
 * refusal costs as much to read as a send does, so a node that is short of processor time leaves
 * such a client's requests unread for a while (O12). They wait in its socket, at no cost. Each is
 * owed an answer, so the while is short, and after it the node reads all that has waited.
 */
final class Respite {
  /** What a refusal earns, for each level of pressure. It takes about a hundredth of that. */
  static final long REFUSAL_US = 1000;

  /** This much is forgiven, so that a few refusals delay nothing. */
  static final long FORGIVEN_US = 200_000;

  /** The most that can be earned, so that even a late node reads a request within a second. */
  static final long MOST_US = 800_000;

  private boolean begun;
  private long earnedUntilUs = Long.MIN_VALUE / 2;

  Respite() {}

  void refused(long nowUs, int sends, int pressure) {
    earnedUntilUs =
        Math.min(nowUs + MOST_US, Math.max(earnedUntilUs, nowUs) + REFUSAL_US * sends * pressure);
    begun = endsUs() > nowUs;
  }

  /** Whether the client has been left unread, and is now to be read again. */
  boolean isOver(long nowUs) {
    return begun && endsUs() <= nowUs;
  }

  /** When the client is to be read again. */
  long endsUs() {
    return earnedUntilUs - FORGIVEN_US;
  }
}

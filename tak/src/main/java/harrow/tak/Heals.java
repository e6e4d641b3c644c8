package harrow.tak;

/**
 * Knows when the node has fetched the other side's markers after a heal. A node answers two open
 * questions once, so only one is asked at a time.
 */
final class Heals {
  private final Picture picture;
  private final Runnable askNode;
  private long merges;

  /** How many of them the node's next answer covers. */
  private long asked;

  private boolean isAsking = true;

  Heals(Picture picture, Runnable askNode) {
    this.picture = picture;
    this.askNode = askNode;
  }

  void onMerge() {
    picture.doubtMarkers(++merges);
    askIfDue();
  }

  void onSnapshotBegin() {
    isAsking = true;
    asked = merges;
  }

  void onCaughtUp() {
    isAsking = false;
    picture.trustMarkers(asked);
    askIfDue();
  }

  /** No answer is to be expected soon, and an old map is better than none. */
  void giveUp() {
    picture.trustMarkers(merges);
  }

  private void askIfDue() {
    if (!isAsking && asked < merges) {
      isAsking = true;
      asked = merges;
      askNode.run();
    }
  }
}

package harrow.protocol.ordering;

import harrow.protocol.frame.Entry;
import java.util.List;

/** Takes the entries that another member has numbered into one view's log (O9, O10, V16). */
final class Intake {
  private final View.Parts view;
  private final Gaps gaps;
  private boolean dropped;
  private int fetchedWeight;

  Intake(View.Parts view) {
    this.view = view;
    gaps = new Gaps(view.log());
  }

  /** A run has come down the tree. */
  void take(long first, List<Entry> entries) {
    dropped |= !add(first, entries);
  }

  /** A flush has fetched these. */
  void takeTail(long first, List<Entry> entries) {
    long before = view.log().carried();
    add(first, entries);
    fetchedWeight += (int) (view.log().carried() - before);
  }

  private boolean add(long first, List<Entry> entries) {
    view.log().trim(view.stability().subtree().acknowledgedByMe());
    if (view.log().start() > 0) {
      view.stability().onStable(view.log().start());
    }
    view.dating().onArrival();
    return gaps.add(first, entries);
  }

  void onDropped() {
    dropped = true;
  }

  boolean hasDropped() {
    return dropped;
  }

  int fetchedWeight() {
    return fetchedWeight;
  }

  /** Of the entries that wait for earlier ones. */
  long weight() {
    return gaps.weight();
  }
}

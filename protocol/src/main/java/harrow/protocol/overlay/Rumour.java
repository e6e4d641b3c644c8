package harrow.protocol.overlay;

import harrow.protocol.link.Link;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * News that must reach a whole tree whose edges move. Each neighbour is owed it once, even one that
 * becomes a neighbour later, until the view after the next.
 */
final class Rumour {
  private static final int VIEWS = 2;

  private final Tree tree;
  private final Set<Link> informed = new HashSet<>();
  private int viewsLeft;

  Rumour(Tree tree) {
    this.tree = tree;
  }

  void onNews(Link from) {
    viewsLeft = VIEWS;
    informed.clear();
    informed.add(from);
  }

  void onInstalled() {
    viewsLeft = Math.max(0, viewsLeft - 1);
    if (isOver()) {
      informed.clear();
    }
  }

  boolean isOver() {
    return viewsLeft == 0;
  }

  /** The neighbours that have yet to be told. Each is returned once. */
  List<Link> takeUninformed() {
    return isOver() ? List.of() : tree.neighbours().stream().filter(informed::add).toList();
  }
}

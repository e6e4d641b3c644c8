package harrow.node.clients;

import harrow.protocol.api.Priority;

/** Keeps the top of each bound on sends free for higher priorities, so they are refused last. */
final class Headroom {
  private Headroom() {}

  /** Whether a send of this priority may join what already counts against a bound. */
  static boolean admits(Priority priority, long used, long bound) {
    return switch (priority) {
      case URGENT -> used < bound;
      case NORMAL -> used < bound - bound / 8;
      case BULK -> used < bound / 2;
    };
  }
}

package harrow.protocol.link;

import org.jspecify.annotations.Nullable;

/** Follows one lost chunk until it arrives, which shows a route that picks what to drop (W4). */
final class Straggler {
  private Outbound.@Nullable Sent chunk;
  private int losses;

  void onLost(Outbound.Sent sent) {
    chunk = chunk == null ? sent : chunk;
    losses += chunk == sent ? 1 : 0;
  }

  void onArrived(Outbound.Sent sent) {
    if (chunk == sent) {
      forget();
    }
  }

  void forget() {
    chunk = null;
    losses = 0;
  }

  int losses() {
    return losses;
  }
}

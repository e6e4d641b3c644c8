package harrow.protocol.link;

import java.util.Collection;

/** Bounds the memory that peers can make a node keep, over all its links together (L16). */
final class MemoryLimit {
  /** An eighth of the heap, and under a quarter with what small pieces cost beyond their count. */
  private static final long MAX_BYTES = 16 << 20;

  /** A group's own frames stay below this on a link (V15), and many links share their arrays. */
  private static final long HONEST_QUEUE_BYTES = 2 * Link.MAX_FRAME_BYTES;

  /** No view depends on a bystander's link, so it goes first unless it holds far less. */
  private static final int BYSTANDER_BIAS = 16;

  private MemoryLimit() {}

  /** Resets the heaviest links until the rest fit, and returns how many. */
  static int trim(Collection<Link> links, Links.Listener above) {
    for (int resets = 0; resets < links.size(); resets++) {
      long total = 0;
      long worst = 0;
      Link heaviest = null;
      for (Link link : links) {
        long queued = link.queuedBytes() - (link.isBystander() ? 0 : HONEST_QUEUE_BYTES);
        long bytes = link.heldBytes() + above.heldBytes(link) + Math.max(link.replyBytes(), queued);
        long score = bytes * (link.isBystander() ? BYSTANDER_BIAS : 1);
        total += bytes;
        if (score > worst) {
          worst = score;
          heaviest = link;
        }
      }
      if (heaviest == null || total <= MAX_BYTES) {
        return resets;
      }
      heaviest.abandon();
    }
    return links.size();
  }
}

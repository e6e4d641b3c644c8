package harrow.protocol.link;

import harrow.protocol.api.Counter;
import java.util.Collection;
import java.util.List;

/**
 * Bounds the memory that peers can make a node keep, over all its links together (L16). A link can
 * only grow while it is due for a poll, so the others are not looked at until the bound is reached.
 */
final class MemoryLimit {
  /** An eighth of the heap, and under a quarter with what small pieces cost beyond their count. */
  private static final long MAX_BYTES = 16 << 20;

  /** A group's own frames stay below this on a link (V15), and many links share their arrays. */
  private static final long HONEST_QUEUE_BYTES = 2 * Link.MAX_FRAME_BYTES;

  /** No view depends on a bystander's link, so it goes first unless it holds far less. */
  private static final int BYSTANDER_BIAS = 16;

  /** So many can add a few megabytes at most to what the links hold. */
  private static final int PACKETS_BETWEEN_CHECKS = 64;

  private final Links links;
  private int unchecked;

  /** The sum of the links' last counts. */
  private long countedBytes;

  MemoryLimit(Links links) {
    this.links = links;
  }

  /** A packet has come. Only those links can have grown since they were last counted. */
  void onPacket(List<Link> due) {
    if (++unchecked == PACKETS_BETWEEN_CHECKS) {
      unchecked = 0;
      count(due);
      if (countedBytes > MAX_BYTES) {
        links.station.counters.add(Counter.FRAMES_REJECTED, trim(links.all()));
      }
    }
  }

  /** These links' poll is ending. */
  void count(List<Link> due) {
    for (int i = 0; i < due.size(); i++) {
      count(due.get(i));
    }
  }

  private long count(Link link) {
    long queued = link.queuedBytes() - (link.isBystander() ? 0 : HONEST_QUEUE_BYTES);
    long bytes =
        link.heldBytes() + links.listener.heldBytes(link) + Math.max(link.replyBytes(), queued);
    countedBytes += bytes - link.countedBytes;
    link.countedBytes = bytes;
    return bytes;
  }

  /** Resets the heaviest links until the rest fit, and returns how many. */
  private int trim(Collection<Link> all) {
    for (int resets = 0; resets < all.size(); resets++) {
      long total = 0;
      long worst = 0;
      Link heaviest = null;
      for (Link link : all) {
        long bytes = count(link);
        long score = bytes * (link.isBystander() ? BYSTANDER_BIAS : 1);
        total += bytes;
        if (score > worst) {
          worst = score;
          heaviest = link;
        }
      }
      // A link that has been forgotten leaves the sum here.
      countedBytes = total;
      if (heaviest == null || total <= MAX_BYTES) {
        return resets;
      }
      heaviest.abandon();
    }
    return all.size();
  }
}

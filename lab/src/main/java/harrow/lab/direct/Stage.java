package harrow.lab.direct;

import harrow.lab.network.Network;
import harrow.lab.scenario.Disk;
import java.util.List;

/**
 * A way of running nodes, as the director sees it. Calls come from the director's thread, name only
 * nodes that this director runs, and should not block.
 *
 * <p>In the other direction, the stage tells each node's {@code Application} when the node accepts
 * a client, and then everything that this client reads.
 */
public interface Stage {
  /** Starts a node: for the first time with an empty disk, or after {@link #kill}. */
  void start(int node, Disk disk);

  /** Time 0 has come: keeps the disks for stale restarts, and starts measuring. */
  void begin();

  /** Ends a node at once and silently. That also ends its pause and its stall. */
  void kill(int node);

  void pause(int node, boolean paused);

  /** Stops or resumes reading from the node's client connection. */
  void stall(int node, boolean stalled);

  /** Sets how far the node's wall clock is from the true time, also for its later starts. */
  void clock(int node, long offsetUs);

  /** Replaces the network. Until the first call it is {@link Network#initial}. */
  void network(Network network);

  /**
   * Which of these nodes sent the most bytes in the last second. They may be any nodes of the plan,
   * and every director of a run must be given the same answer.
   */
  int busiest(List<Integer> nodes);

  /** How long after a view a node is asked for its counters, so that asking cannot slow a rekey. */
  default long statusDelayUs() {
    return 500_000;
  }
}

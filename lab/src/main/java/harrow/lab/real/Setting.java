package harrow.lab.real;

import harrow.lab.linux.MachineException;
import harrow.lab.linux.Proc;
import harrow.lab.linux.Sandbox;
import harrow.lab.plan.Plan;
import java.nio.file.Path;
import java.util.List;

/**
 * This machine's part in a run.
 *
 * @param endpoints of every node of the plan
 * @param local the nodes that run here
 * @param scratch holds their credentials, state and sockets
 * @param logs gets a file for each of them
 * @param tickUs how often the lab wakes, at most: the precision of its times
 */
public record Setting(
    Plan plan,
    List<Endpoint> endpoints,
    List<Integer> local,
    NodeCommand command,
    Path scratch,
    Path logs,
    long tickUs) {
  private static final long LAB_MB = 300;
  private static final long LAB_MB_PER_NODE = 10;

  /** A machine that swaps or kills at random would only measure itself. */
  void requireMemory() {
    long labMb = LAB_MB + local.size() * LAB_MB_PER_NODE;
    long takenMb = Sandbox.isInside() ? Runtime.getRuntime().totalMemory() >> 20 : 0;
    long neededMb = (long) local.size() * command.memoryMb() + Math.max(0, labMb - takenMb);
    long availableMb = Proc.availableMemoryMb();
    if (neededMb > availableMb) {
      throw new MachineException(
          "%d nodes need about %d MB of memory and %d MB is free: use --on sim, or more machines"
              .formatted(local.size(), neededMb, availableMb));
    }
  }
}

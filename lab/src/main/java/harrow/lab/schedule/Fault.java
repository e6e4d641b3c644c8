package harrow.lab.schedule;

import harrow.lab.network.Cut;
import harrow.lab.scenario.Disk;
import harrow.lab.scenario.Link;
import java.util.BitSet;
import java.util.Map;

/** An event with its draws made. */
sealed interface Fault {
  record Severed(Cut cut) implements Fault {}

  record Healed() implements Fault {}

  record Degraded(Link link) implements Fault {}

  record Crashed(BitSet nodes, Disk disk) implements Fault {}

  record Paused(BitSet nodes) implements Fault {}

  /** These nodes, and the NATs of these sites, get new addresses. */
  record Readdressed(BitSet nodes, BitSet nats) implements Fault {}

  record Relocated(BitSet nodes, int site) implements Fault {}

  record Stalled(BitSet nodes) implements Fault {}

  record Skewed(BitSet nodes, long offsetUs) implements Fault {}

  /** These nodes, by group, have joined or left. */
  record Moved(Map<Integer, BitSet> nodes, boolean joined) implements Fault {}
}

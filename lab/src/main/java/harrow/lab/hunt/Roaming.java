package harrow.lab.hunt;

import harrow.lab.hunt.Draft.Entry;
import harrow.lab.plan.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Adds NATs, new addresses and moves to an invented scenario, from a random stream of its own. The
 * first node, whose address all are told, stays public and keeps that address, or else the others
 * might have no way to find each other at all.
 */
final class Roaming {
  private final SplittableRandom random;
  private final List<String> sites;
  private final List<String> movable;
  private final List<String> behindNat;

  Roaming(long seed, List<String> sites, List<String> nodes) {
    this.sites = sites;
    random = new Dice(seed).stream("roaming", 0);
    movable = nodes.subList(1, nodes.size());
    double share = random.nextInt(3) / 2.0;
    behindNat = sites.stream().skip(1).filter(_ -> random.nextDouble() < share).toList();
  }

  /** All that it adds is done and undone by that time. */
  List<Entry> addTo(List<Entry> tables, double untilS) {
    List<Entry> entries = new ArrayList<>(tables);
    entries.replaceAll(entry ->
        behindNat.contains(String.valueOf(entry.keys().get("name")))
            ? entry.with("nat", true)
            : entry);
    for (int left = random.nextInt(behindNat.isEmpty() ? 1 : 0, 4); left > 0; left--) {
      entries.add(event(untilS));
    }
    return entries;
  }

  private Entry event(double untilS) {
    double atS = random.nextDouble(untilS);
    Entry event = Entry.of("[[event]]").with("at_s", Inventor.seconds(atS));
    double forS = Inventor.seconds(random.nextDouble(untilS - atS));
    Entry move = event.with("do", "move").with("nodes", any(movable)).with("to", any(sites));
    return switch (random.nextInt(behindNat.isEmpty() ? 3 : 4)) {
      case 0 -> move;
      case 1 -> forS > 0 ? move.with("for_s", forS) : move;
      case 2 -> event.with("do", "readdress").with("nodes", any(movable));
      default -> event.with("do", "readdress").with("sites", any(behindNat));
    };
  }

  private String any(List<String> names) {
    return names.get(random.nextInt(names.size()));
  }
}

package harrow.lab.hunt;

import harrow.lab.hunt.Draft.Entry;
import harrow.lab.plan.Plan;
import harrow.lab.schedule.Chronicle;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Adds NATs, relays, new addresses and moves to an invented scenario, from a random stream of its
 * own. The first node, whose address all are told, stays public and keeps that address, or else the
 * others might have no way to find each other at all.
 */
final class Roaming {
  private final SplittableRandom random;
  private final List<String> sites;
  private final List<String> movable;
  private final List<String> behindNat;
  private final int relays;

  Roaming(Plan plan) {
    sites = plan.sites().stream().map(Plan.Site::name).toList();
    random = plan.dice().stream("roaming", 0);
    movable = plan.nodes().stream().skip(1).map(Plan.Node::name).toList();
    relays = Math.max(0, plan.dice().stream("relays", 0).nextInt(-1, 3));
    double share = random.nextInt(3) / 2.0;
    BitSet nats = new BitSet();
    IntStream.range(1, sites.size()).filter(_ -> random.nextDouble() < share).forEach(nats::set);
    for (Plan.Group group : plan.groups()) {
      int[] spanned = group.members().stream().mapToInt(plan::siteOf).distinct().toArray();
      if (relays == 0 && spanned.length > 1 && IntStream.of(spanned).allMatch(nats::get)) {
        // Without a public member or a relay the group could never form.
        nats.clear(spanned[0]);
      }
    }
    behindNat = nats.stream().mapToObj(sites::get).toList();
  }

  /** Whether a shrunk plan still has a public first site, and a way for each group to form. */
  static boolean isFair(Plan plan) {
    Chronicle start = new Chronicle(plan);
    return !plan.sites().getFirst().nat()
        && plan.groups().stream()
            .allMatch(group -> start.of(group.index()).latest().sides().size() == 1);
  }

  /** All that it adds is done and undone by that time. */
  List<Entry> addTo(List<Entry> tables, double untilS) {
    List<Entry> entries = new ArrayList<>(tables);
    entries.replaceAll(entry ->
        behindNat.contains(String.valueOf(entry.keys().get("name")))
            ? entry.with("nat", true)
            : entry);
    if (relays > 0) {
      entries.replaceAll(
          entry -> entry.header().equals("[[group]]") ? entry.with("from", sites) : entry);
      entries.add(
          Entry.of("[[site]]").with("name", "cloud").with("nodes", relays).with("relays", relays));
      entries.add(halfway(tables));
    }
    for (int left = random.nextInt(behindNat.isEmpty() ? 1 : 0, 4); left > 0; left--) {
      entries.add(event(untilS));
    }
    return entries;
  }

  /**
   * Puts the relays halfway, so that a way through them is within the limits if a direct one is.
   */
  private static Entry halfway(List<Entry> tables) {
    Entry link =
        tables.stream()
            .filter(entry -> entry.keys().containsKey("between"))
            .findFirst()
            .orElseThrow();
    for (String key : List.of("rtt_ms", "jitter_ms", "loss_percent")) {
      if (link.keys().get(key) instanceof Number whole) {
        link = link.with(key, whole.doubleValue() / 2);
      }
    }
    return link.with("between", List.of("cloud", "*"));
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

package harrow.lab.hunt;

import harrow.lab.hunt.Draft.Entry;
import harrow.lab.plan.Dice;
import harrow.lab.record.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One of the hunt's storms under more traffic than any deadline is promised for. Then, mostly, a
 * silence in which no later message can make up for a lost one, and at last a few messages from
 * everybody.
 */
final class Loaded {
  static final int PROBE_S = 90;
  private static final int PROBING_S = 5;
  private static final double STREAM_S = 8;

  private final SplittableRandom random;
  private final List<Entry> entries = new ArrayList<>();

  private Loaded(long seed) {
    random = new Dice(seed).stream("load", 0);
  }

  static Draft invent(long seed) {
    return new Loaded(seed).draft(seed);
  }

  private Draft draft(long seed) {
    switch ((int) (seed % 4)) {
      case 0 -> stream();
      case 1 -> bursts();
      case 2 -> crowd();
      default -> lastWords();
    }
    entries.set(
        0,
        entries.getFirst().with("name", "loaded-" + seed).with("duration_s", PROBE_S + PROBING_S));
    entries.add(traffic(PROBE_S, PROBING_S, 10, Stamp.MIN_BYTES).without("hold_ms"));
    return new Draft(entries);
  }

  /** Megabytes a second, of which the root's uplink cannot carry a copy for every site. */
  private void stream() {
    storm(4, random.nextInt(3, 7), 2);
    cleanLinks(oneOf(10, 20));
    uplinks(oneOf(100_000, 200_000));
    int bytes = oneOf(16_000, 60_000);
    entries.add(
        traffic(moment(), STREAM_S, oneOf(3e6, 5e6, 8e6) / bytes, bytes)
            .with("groups", "g0")
            .with("sender_skew", oneOf(0, 8)));
  }

  /** Everybody sends at once, in every group and at every priority. */
  private void bursts() {
    storm(12, 0, 0);
    int bytes = oneOf(Stamp.MIN_BYTES, 2000, 60_000);
    uplinks(bytes > 2000 ? oneOf(32_000, 1_000_000) : oneOf(2400, 8000, 32_000));
    for (int left = oneOf(1, 2, 3); left > 0; left--) {
      double atS = moment();
      for (String priority : List.of("urgent", "normal", "bulk")) {
        entries.add(burst(atS, bytes > 2000 ? 40 : 500, bytes).with("priority", priority));
      }
    }
  }

  /** More at once than the sequencer keeps waiting. Somebody talks on, so no link falls idle. */
  private void crowd() {
    storm(4, 1, random.nextInt(19, 25));
    cleanLinks(oneOf(60, 200));
    entries.add(burst(moment(), 150, 63_000).with("groups", "g0"));
    entries.add(
        traffic(0, PROBE_S, 20, Stamp.MIN_BYTES).with("groups", "g0").with("sender_skew", 8));
  }

  /** The traffic stops in the middle of a fault or a view change. */
  private void lastWords() {
    storm(10, 0, 0);
    uplinks(oneOf(1000, 8000, 1_000_000));
    int bytes = oneOf(Stamp.MIN_BYTES, 500, 3000);
    entries.add(
        traffic(0, moment(), Math.min(200, 60_000.0 / bytes), bytes)
            .with("sender_skew", oneOf(0, 8)));
  }

  /** A small one, without its traffic and its caps, and with further sites. Everybody is in g0. */
  private void storm(int mostNodes, int moreSites, int nodesEach) {
    Draft storm;
    do {
      storm = new Inventor(random.nextInt(Integer.MAX_VALUE)).invent();
    } while (storm.plan().nodes().size() > mostNodes);
    int everybody = storm.plan().nodes().size() + moreSites * nodesEach;
    for (Entry entry : storm.entries()) {
      if (!entry.header().equals("[[traffic]]") && !entry.keys().containsKey("uplink")) {
        entries.add("g0".equals(entry.keys().get("name")) ? entry.with("size", everybody) : entry);
      }
    }
    for (int site = 0; site < moreSites; site++) {
      entries.add(Entry.of("[[site]]").with("name", "x" + site).with("nodes", nodesEach));
    }
  }

  /** On the hunt's rough links, the traffic would be refused before it filled anything. */
  private void cleanLinks(int rttMs) {
    entries.removeIf(entry -> entry.header().equals("[[link]]"));
    entries.add(Entry.of("[[link]]").with("between", List.of("*", "*")).with("rtt_ms", rttMs));
  }

  private Entry burst(double atS, int count, int bytes) {
    return traffic(atS, 0.05, count / 0.05, bytes);
  }

  private void uplinks(int kbitS) {
    entries.add(Entry.of("[[link]]").with("uplink", "*").with("kbit_s", kbitS));
  }

  /** It is perishable, so that the application does not send it again without end. */
  private Entry traffic(double fromS, double forS, double perS, int bytes) {
    return Entry.of("[[traffic]]")
        .with("groups", "*")
        .with("from_s", fromS)
        .with("until_s", fromS + forS)
        .with("per_s", perS)
        .with("bytes", bytes)
        .with("hold_ms", oneOf(500, 3000));
  }

  /** Soon after an event. Often that is the last, since a later view would hide a stall. */
  private double moment() {
    double[] times =
        entries.stream()
            .filter(entry -> entry.keys().containsKey("at_s"))
            .mapToDouble(entry -> (Double) entry.keys().get("at_s"))
            .toArray();
    double atS = times[random.nextBoolean() ? times.length - 1 : random.nextInt(times.length)];
    return atS + random.nextDouble(0.001, oneOf(0.1, 1.5, 4.0));
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}

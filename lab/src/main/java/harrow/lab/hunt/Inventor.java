package harrow.lab.hunt;

import harrow.lab.hunt.Draft.Entry;
import harrow.lab.plan.Dice;
import harrow.lab.plan.Plan;
import harrow.lab.record.Recording;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Invents a scenario from a seed: a network within the deadlines' limits, a storm of overlapping
 * faults, a heal, and enough quiet after it for the checker to demand one view.
 */
final class Inventor {
  private static final double STORM_S = 14;
  private static final double LONGEST_FAULT_S = 8;
  private static final double QUIET_S = 11;

  private final long seed;
  private final SplittableRandom random;
  private final List<String> sites = new ArrayList<>();
  private final List<String> nodes = new ArrayList<>();
  private final int rttMs;
  private final boolean capped;
  private final boolean roaming;
  private double healS;
  private boolean usedBrief;

  Inventor(long seed) {
    this(seed, false);
  }

  /** With roaming it is the same scenario, but for what {@link Roaming} adds. */
  Inventor(long seed, boolean roaming) {
    this.roaming = roaming;
    this.seed = seed;
    this.random = new Dice(seed).stream("hunt", 0);
    this.rttMs = oneOf(2, 20, 60, 60, 150, 300, 600);
    this.capped = chance(15);
  }

  Draft invent() {
    List<Entry> tables = new ArrayList<>(places());
    tables.addAll(links());
    tables.addAll(groups());
    tables.addAll(storm());
    tables.add(Entry.of("[[event]]").with("at_s", seconds(healS)).with("do", "heal"));
    tables.addFirst(
        Entry.of("")
            .with("name", "hunt-" + seed)
            .with("seed", seed)
            .with("duration_s", seconds(healS + QUIET_S))
            .with("site_labels", chance(75)));
    Draft plain = new Draft(tables);
    return roaming ? new Draft(new Roaming(plain.plan()).addTo(tables, healS)) : plain;
  }

  /**
   * Adds one fault in the middle of a view change that a run of the draft really had. Runs repeat
   * themselves, so it lands on whichever step the change had reached.
   */
  Optional<Draft> aim(Draft draft, Recording run) {
    record Change(int node, long fromUs, long untilUs) {}
    List<Change> changes = new ArrayList<>();
    for (SeatRecord seat : run.seats().values().stream().flatMap(List::stream).toList()) {
      for (SeatRecord.Membership membership : seat.memberships()) {
        List<SeatRecord.Tenure> tenures = membership.tenures();
        for (int i = 1; i < tenures.size(); i++) {
          long untilUs = tenures.get(i).installedUs() - run.zeroUs();
          if (untilUs > 0 && untilUs < healS * 1e6) {
            changes.add(
                new Change(
                    seat.node(),
                    Math.min(untilUs, tenures.get(i - 1).rekeyingUs() - run.zeroUs()),
                    untilUs));
          }
        }
      }
    }
    if (changes.isEmpty()) {
      return Optional.empty();
    }
    Change change = changes.get(random.nextInt(changes.size()));
    double atS =
        Math.max(
            0,
            random.nextLong(change.fromUs() - rttMs * 500L, change.untilUs() + rttMs * 500L) / 1e6);
    Plan.Node node = run.plan().nodes().get(change.node());
    Entry fault = chance(60) ? strike(node.name(), sites.get(node.site())) : fault();
    double forS = random.nextDouble(0.6, 3);
    Entry top =
        draft
            .entries()
            .getFirst()
            .with("duration_s", seconds(Math.max(healS, atS + forS) + QUIET_S));
    return Optional.of(
        draft
            .replace(0, List.of(top))
            .plus(fault.with("at_s", seconds(atS)).with("for_s", seconds(forS))));
  }

  private List<Entry> places() {
    boolean middling = chance(8);
    List<Entry> entries = new ArrayList<>();
    for (int count = random.nextInt(1, middling ? 11 : 6);
        sites.size() < count || nodes.size() < 2; ) {
      String site = "s" + sites.size();
      int size = random.nextInt(1, middling ? 13 : 6);
      sites.add(site);
      IntStream.range(0, size).forEach(i -> nodes.add(site + "." + i));
      entries.add(Entry.of("[[site]]").with("name", site).with("nodes", size));
    }
    return entries;
  }

  private List<Entry> links() {
    List<Entry> entries = new ArrayList<>();
    entries.add(
        weather(Entry.of("[[link]]").with("between", List.of("*", "*")), rttMs, oneOf(0, 10, 50)));
    if (chance(50)) {
      entries.add(weather(Entry.of("[[link]]").with("within", "*"), oneOf(1, 4, 20), oneOf(0, 5)));
    }
    if (capped) {
      entries.add(Entry.of("[[link]]").with("uplink", "*").with("kbit_s", oneOf(1000, 2000, 8000)));
    }
    return entries;
  }

  private Entry weather(Entry link, int roundTripMs, int jitterMs) {
    return link.with("rtt_ms", roundTripMs)
        .with("jitter_ms", jitterMs)
        .with("loss_percent", oneOf(0, 0, 1, 3))
        .with("duplicate_percent", oneOf(0, 2, 20))
        // A packet held back takes longer, which the slowest links have no room for.
        .with("reorder_percent", roundTripMs < 500 ? oneOf(0, 2, 20) : 0);
  }

  private List<Entry> groups() {
    List<Entry> entries = new ArrayList<>();
    for (int group = oneOf(0, 0, 1, 2); group >= 0; group--) {
      int size = chance(40) ? nodes.size() : random.nextInt(2, nodes.size() + 1);
      entries.addFirst(
          Entry.of("[[group]]").with("name", "g" + group).with("size", size).with("from", "*"));
    }
    entries.add(
        Entry.of("[[traffic]]")
            .with("groups", "*")
            .with("per_s", oneOf(1, 10, 20, 60))
            .with("bytes", List.of(Stamp.MIN_BYTES, capped ? 512 : oneOf(64, 512, 4096)))
            .with("sender_skew", oneOf(0, 1)));
    return entries;
  }

  private List<Entry> storm() {
    List<Entry> entries = new ArrayList<>();
    List<Double> moments = new ArrayList<>(List.of(0.5));
    for (int left = random.nextInt(1, 10); left > 0; left--) {
      double atS = Math.min(STORM_S, moments.get(random.nextInt(moments.size())) + gapS());
      double forS = lengthS();
      Entry fault = fault().with("at_s", seconds(atS));
      entries.add(chance(10) ? fault : fault.with("for_s", seconds(forS)));
      if ("stall".equals(fault.keys().get("do")) && !capped && nodes.size() <= 12 && chance(30)) {
        entries.add(flood(atS));
      }
      moments.addAll(List.of(atS, atS + forS));
      healS = Math.max(healS, atS + forS);
    }
    // A stall or a rough link that lasted would excuse the members behind it to the end.
    return entries.stream().map(this::endByHeal).toList();
  }

  private Entry endByHeal(Entry entry) {
    String verb = String.valueOf(entry.keys().get("do"));
    // Roaming nodes need the one that they were all told of, so that must not stay down.
    boolean disturbs =
        Set.of("stall", "degrade").contains(verb)
            || (roaming && Set.of("crash", "pause").contains(verb));
    return disturbs
            && !entry.keys().containsKey("for_s")
            && entry.keys().get("at_s") instanceof Double atS
        ? entry.with("for_s", seconds(healS - atS))
        : entry;
  }

  /** Enough to fill a stalled client's buffer, so that it is put out. */
  private static Entry flood(double atS) {
    return Entry.of("[[traffic]]")
        .with("groups", "g0")
        .with("per_s", 60)
        .with("bytes", 60_000)
        .with("from_s", seconds(atS))
        .with("until_s", seconds(atS + 1.5));
  }

  /** Within a few round trips of another moment, about when it is detected, or at any time. */
  private double gapS() {
    return switch (random.nextInt(4)) {
      case 0, 1 -> random.nextDouble(3 * rttMs / 1000.0);
      case 2 -> random.nextDouble(0.5, 3);
      default -> random.nextDouble(LONGEST_FAULT_S);
    };
  }

  /** Two brief faults could add up to a long one that touches nothing, so there is at most one. */
  private double lengthS() {
    if (!usedBrief && chance(12)) {
      usedBrief = true;
      return random.nextDouble(0.01, 0.5);
    }
    return random.nextDouble(0.51, chance(50) ? 3 : LONGEST_FAULT_S);
  }

  private Entry fault() {
    Entry event = Entry.of("[[event]]");
    return switch (random.nextInt(14)) {
      case 0 -> event.with("do", "split").with("sides", List.of(List.of(any(sites), any(sites))));
      case 1, 2 ->
          event
              .with("do", "cut")
              .with("from", any(sites))
              .with("to", List.of(any(sites), any(sites)))
              .with("one_way", chance(50));
      case 3 -> event.with("do", "scatter").with("parts", random.nextInt(2, 6));
      case 4, 5 ->
          event
              .with("do", "leave")
              .with("groups", oneOf("g0", "*"))
              .with("members", oneOf(1, 1, 3));
      case 6 -> event.with("do", "join").with("groups", "*").with("members", oneOf(1, 1, 3));
      case 7 ->
          event
              .with("do", "degrade")
              .with("between", List.of(any(sites), "*"))
              .with("rtt_ms", oneOf(5, 500, 2000))
              .with("loss_percent", oneOf(0, 3, 30));
      case 8 ->
          chance(80)
              ? event.with("do", "stall").with("nodes", any(nodes))
              : event.with("do", "clock").with("nodes", any(nodes)).with("offset_s", -3600);
      case 9 -> event.with("do", "isolate").with("sites", "*");
      default -> strike(chance(35) ? "busiest:g0" : any(nodes), any(sites));
    };
  }

  private Entry strike(String node, String site) {
    String verb = oneOf("isolate", "isolate", "crash", "crash", "pause");
    Entry event = Entry.of("[[event]]").with("do", verb);
    event =
        chance(verb.equals("isolate") ? 50 : 15)
            ? event.with("sites", site)
            : event.with("nodes", node);
    return verb.equals("crash") ? event.with("disk", oneOf("kept", "stale", "empty")) : event;
  }

  static double seconds(double exact) {
    return Math.round(exact * 1000) / 1000.0;
  }

  private boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  private String any(List<String> names) {
    return names.get(random.nextInt(names.size()));
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}

package harrow.lab.draws;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What one trial is held to: every one of its samples. A later sample joins them, and replaces only
 * those that it makes needless, so a baseline can only tighten.
 *
 * @param samples the oldest first
 */
record Baseline(List<Sample> samples) {
  static final Path FILE = Path.of("baseline.txt");

  /** Trials that are worse than their baselines, and by how much. No command adds one. */
  static final Path COSTS = Path.of("costs.txt");

  /** A trial that was never measured may not fail. */
  static final Baseline NONE = new Baseline(new Sample("none", 5000, List.of()));

  /**
   * The oldest sample says what a single run may do, so one that has failures gives way only to so
   * many runs. What none of them did has a rate under 0.3% with 95% confidence, by the rule of
   * three.
   */
  static final int RUNS_THAT_CLEAR = 1000;

  Baseline(Sample only) {
    this(List.of(only));
  }

  Sample latest() {
    return samples.getLast();
  }

  boolean isClean() {
    return samples.getFirst().failures() == 0;
  }

  /** The least of its samples', since a busy machine overstates it. */
  long runMs() {
    return samples.stream().mapToLong(Sample::runMs).min().orElseThrow();
  }

  /** The fresh sample must have lost only time, and have as many runs as the latest. */
  Baseline tightenedBy(Sample fresh) {
    if (isClean() && fresh.failures() > 0) {
      return this;
    }
    Stream<Sample> needed = samples.stream().filter(old -> !supersedes(fresh, old));
    Sample timed = new Sample(fresh.commit(), Math.min(runMs(), fresh.runMs()), fresh.runs());
    return new Baseline(Stream.concat(needed, Stream.of(timed)).toList());
  }

  private boolean supersedes(Sample fresh, Sample old) {
    boolean clears = old.equals(samples.getFirst()) && old.failures() > 0;
    return fresh.runs().size() >= Math.max(old.runs().size(), clears ? RUNS_THAT_CLEAR : 0)
        && new Comparison(old.runs(), fresh.runs()).nothingRose();
  }

  /** What the tests hold each trial to. */
  static SortedMap<String, Baseline> inForce() throws IOException {
    SortedMap<String, Baseline> all = read(FILE);
    all.putAll(read(COSTS));
    return all;
  }

  static SortedMap<String, Baseline> read(Path file) throws IOException {
    SortedMap<String, Baseline> all = new TreeMap<>();
    List<Draw> runs = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      if (line.startsWith(" ")) {
        String[] words = line.strip().split(" ", 2);
        runs.set(Integer.parseInt(words[0]), Lines.draw(words[1], ""));
      } else {
        String[] words = line.split(" ", 4);
        runs = new ArrayList<>(Collections.nCopies(Integer.parseInt(words[2]), Lines.draw("", "")));
        all.computeIfAbsent(words[0], _ -> new Baseline(new ArrayList<>()))
            .samples
            .add(new Sample(words[1], Long.parseLong(words[3]), runs));
      }
    }
    return all;
  }

  /** The file keeps the comment at its head. */
  static void write(Path file, SortedMap<String, Baseline> all) throws IOException {
    List<String> lines = new ArrayList<>();
    Files.readAllLines(file).stream().takeWhile(line -> line.startsWith("#")).forEach(lines::add);
    all.forEach((name, baseline) -> {
      for (Sample each : baseline.samples) {
        lines.add(name + " " + each.commit() + " " + each.runs().size() + " " + each.runMs());
        for (int run = 0; run < each.runs().size(); run++) {
          if (each.runs().get(run).failed()) {
            lines.add("  " + run + " " + Lines.faultsOf(each.runs().get(run)));
          }
        }
      }
    });
    Files.write(file, lines);
  }
}

package harrow.lab.draws;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How one trial fared at one commit.
 *
 * @param runMs about how long a run took on one core, by which the gate shares out its draws
 * @param runs all of them, from run 0
 */
record Baseline(String commit, long runMs, List<Draw> runs) {
  static final Path FILE = Path.of("baseline.txt");

  /** Trials that are worse than their baselines, and by how much. No command adds to it. */
  static final Path COSTS = Path.of("costs.txt");

  /** A trial that was never measured may not fail. */
  static final Baseline NONE = new Baseline("none", 5000, List.of());

  private static final String HEADER =
      """
      # How often and how badly each trial failed. lab/scripts/draws writes this file, and
      # docs/testing.md says how the tests hold the code to it. Do not edit it.
      #
      # TRIAL COMMIT RUNS MILLISECONDS_A_RUN
      #   FAILING_RUN KIND=AMOUNT...
      """;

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
        all.put(words[0], new Baseline(words[1], Long.parseLong(words[3]), runs));
      }
    }
    return all;
  }

  static void write(Path file, SortedMap<String, Baseline> all) throws IOException {
    StringBuilder text = new StringBuilder(HEADER);
    all.forEach((name, each) -> {
      text.append(name + " " + each.commit + " " + each.runs.size() + " " + each.runMs + "\n");
      for (int run = 0; run < each.runs.size(); run++) {
        if (each.runs.get(run).failed()) {
          text.append("  " + run + " " + Lines.faultsOf(each.runs.get(run)) + "\n");
        }
      }
    });
    Files.writeString(file, text);
  }

  long failures() {
    return runs.stream().filter(Draw::failed).count();
  }
}

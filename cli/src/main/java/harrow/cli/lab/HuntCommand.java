package harrow.cli.lab;

import harrow.lab.hunt.Failure;
import harrow.lab.hunt.Hunt;
import harrow.lab.sim.Rig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code harrow lab hunt}. */
@Command(
    name = "hunt",
    description = {
      "Run random scenarios on simulated time, and shrink those that fail.",
      "A seed fails if it breaks a promise or misses a message."
    },
    footer =
        "%nExamples:%n  harrow lab hunt --seeds 20000%n  harrow lab hunt --from 1234 --seeds 1")
final class HuntCommand implements Callable<Integer> {
  private static final int PROGRESS_SEEDS = 500;

  @Option(names = "--seeds", paramLabel = "N", description = "How many. Default: ${DEFAULT-VALUE}.")
  private int seeds = 500;

  @Option(
      names = "--from",
      paramLabel = "SEED",
      description = "The first. Default: ${DEFAULT-VALUE}.")
  private long from = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Default: every core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--shrink",
      paramLabel = "N",
      description = "How many failures of each kind to shrink. Default: ${DEFAULT-VALUE}.")
  private int shrink = 2;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where failing scenarios go. Default: ${DEFAULT-VALUE}.")
  private Path out = Path.of("target", "hunt");

  @Option(names = "--roaming", description = "Add NATs, new addresses and moves to each scenario.")
  private boolean roaming;

  @Override
  public Integer call() throws IOException {
    if (seeds < 1 || threads < 1) {
      throw new IllegalArgumentException("--seeds and --threads must be 1 or more");
    }
    Hunt hunt = new Hunt(Rig.ENGINE, roaming);
    Map<String, Integer> kinds = new TreeMap<>();
    Map<Long, CompletableFuture<Failure>> shrunk = new TreeMap<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      List<CompletableFuture<Optional<Failure>>> runs = new ArrayList<>();
      LongStream.range(from, from + seeds)
          .forEach(seed -> runs.add(CompletableFuture.supplyAsync(() -> hunt.trySeed(seed), pool)));
      for (int i = 0; i < seeds; i++) {
        if (runs.get(i).join().orElse(null) instanceof Failure failure) {
          save(from + i, "", failure);
          if (kinds.merge(failure.kind(), 1, Integer::sum) <= shrink) {
            shrunk.put(from + i, CompletableFuture.supplyAsync(() -> hunt.shrink(failure), pool));
          }
        }
        if ((i + 1) % PROGRESS_SEEDS == 0) {
          System.err.println("tried " + (i + 1) + " of " + seeds + " seeds");
        }
      }
      for (Map.Entry<Long, CompletableFuture<Failure>> small : shrunk.entrySet()) {
        save(small.getKey(), "-shrunk", small.getValue().join());
      }
    }
    int failed = kinds.values().stream().mapToInt(count -> count).sum();
    System.out.println(
        failed == 0
            ? "All " + seeds + " seeds passed."
            : failed + " of " + seeds + " seeds failed: " + kinds);
    return failed == 0 ? 0 : 1;
  }

  private void save(long seed, String suffix, Failure failure) throws IOException {
    Path file = Files.createDirectories(out).resolve("hunt-" + seed + suffix + ".toml");
    Files.writeString(file, failure.scenarioFile());
    System.out.println("seed " + seed + " (" + file + "): " + failure.what());
  }
}

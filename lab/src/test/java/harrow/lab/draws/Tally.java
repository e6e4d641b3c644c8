package harrow.lab.draws;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Plays runs on one commit's build for {@link Draws}, and prints a line for each, in order. */
final class Tally {
  private Tally() {}

  /** Takes triples: a trial, its first run, and the run after its last. */
  static void main(String[] arguments) throws InterruptedException, ExecutionException {
    try (ExecutorService cores = cores()) {
      List<Future<String>> lines = new ArrayList<>();
      for (int i = 0; i < arguments.length; i += 3) {
        Trial trial = Trials.matching(List.of(arguments[i])).getFirst();
        int end = Integer.parseInt(arguments[i + 2]);
        for (int next = Integer.parseInt(arguments[i + 1]); next < end; next++) {
          int run = next;
          lines.add(cores.submit(() -> line(trial, run)));
        }
      }
      for (Future<String> line : lines) {
        System.out.println(line.get());
      }
    }
  }

  static ExecutorService cores() {
    return Executors.newFixedThreadPool(Trial.CORES);
  }

  private static String line(Trial trial, int run) {
    long startNs = System.nanoTime();
    Draw draw = trial.run().apply(run);
    long ms = Math.ceilDiv(System.nanoTime() - startNs, 1_000_000);
    String account = trial.describe(run) + ": " + draw.toString().replaceAll("\\s+", " ");
    return String.join(
        "\t",
        trial.name(),
        Long.toString(ms),
        Lines.faultsOf(draw),
        Lines.figuresOf(draw),
        account);
  }
}

package harrow.lab.draws;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The code of one commit, or of the working tree, on which trials are played in a JVM of its own.
 *
 * @param verbose whether to print each failing run
 */
record Build(String commit, boolean verbose) {
  static final String WORKING_TREE = ".";

  /** A trial's runs from {@code first}, and before {@code end}. */
  record Span(Trial trial, int first, int end) {}

  /** The same commit by its hash, which means the same tomorrow. */
  Build pinned() throws IOException, InterruptedException {
    Process git = start(List.of("git", "rev-parse", "--short=8", "--verify", commit + "^{commit}"));
    try (BufferedReader out = git.inputReader()) {
      String hash = out.readLine();
      if (git.waitFor() != 0) {
        throw new IOException(commit + " is no commit");
      }
      return new Build(hash, verbose);
    }
  }

  /** By the trials' names. */
  Map<String, Sample> play(List<Span> spans) throws IOException {
    List<String> command = new ArrayList<>(List.of("scripts/draws", "tally", commit));
    spans.forEach(
        span -> command.addAll(List.of(span.trial.name(), "" + span.first, "" + span.end)));
    Map<String, Sample> results = new LinkedHashMap<>();
    try (BufferedReader lines = start(command).inputReader()) {
      for (Span span : spans) {
        results.put(span.trial.name(), read(span, lines));
      }
    }
    return results;
  }

  private Sample read(Span span, BufferedReader lines) throws IOException {
    List<Draw> runs = new ArrayList<>();
    long ms = 0;
    for (int run = span.first; run < span.end; run++) {
      String line = lines.readLine();
      if (line == null || !line.startsWith(span.trial.name() + "\t")) {
        throw new IOException("the build of %s did not play %s".formatted(commit, span.trial));
      }
      String[] fields = line.split("\t", -1);
      ms += Long.parseLong(fields[1]);
      runs.add(Lines.draw(fields[2], fields[3]));
      if (verbose && runs.getLast().failed()) {
        System.out.println(commit + " " + span.trial + ", " + fields[4]);
      }
    }
    return new Sample(commit, Math.ceilDiv(ms, runs.size()), runs);
  }

  private static Process start(List<String> command) throws IOException {
    return new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
  }
}

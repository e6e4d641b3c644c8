package harrow.lab.draws;

import java.util.List;

/**
 * How one trial fared at one commit.
 *
 * @param runMs about how long a run took on one core, by which the gate shares out its draws
 * @param runs all of them, from run 0
 */
record Sample(String commit, long runMs, List<Draw> runs) {
  long failures() {
    return runs.stream().filter(Draw::failed).count();
  }
}

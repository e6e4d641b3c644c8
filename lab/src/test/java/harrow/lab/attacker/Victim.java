package harrow.lab.attacker;

import java.util.Collections;
import java.util.Set;

/**
 * What the attacker gets by taking one incarnation, or one whole process.
 *
 * @param members its names in lists of members, with those that its node bore in other groups
 *     meanwhile, since their secrets are taken too
 * @param drawn its long-term keys and its random secrets, from which all else must be worked out
 * @param held those, with every secret that its node used or kept meanwhile, and any on its disk
 */
record Victim(
    String name, Set<String> members, Set<String> installed, Set<Value> drawn, Set<Value> held) {
  boolean isListedIn(Transcript.View view) {
    return !Collections.disjoint(members, view.members());
  }

  @Override
  public String toString() {
    return name;
  }
}

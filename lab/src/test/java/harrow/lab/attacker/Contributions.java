package harrow.lab.attacker;

import harrow.lab.attacker.Transcript.View;
import harrow.lab.plan.Plan;
import harrow.lab.planted.Variant;
import harrow.lab.scenario.ScenarioParser;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Promise 1 by experiment: the same run again, but for one bit of one member's leaf. */
public final class Contributions {
  /** The leave makes a last view whose tree has a root, heads of sites, and members below them. */
  private static final Plan PLAN =
      Plan.of(
          ScenarioParser.parse(
              """
              name = "contributions"
              seed = 1
              duration_s = 4
              site = [{name = "camp", count = 3, nodes = 3}]
              link = [{between = ["*", "*"], rtt_ms = 20}]
              group = [{name = "medics", size = 9, from = "*"}]
              event = [{at_s = 3, do = "leave", groups = "medics", members = 1}]
              """),
          1);

  private Contributions() {}

  public static List<String> membersWithoutEffect(Variant variant) {
    Transcript first = new Transcript();
    variant.run(PLAN, first);
    List<View> views = List.copyOf(first.views.values());
    return views.getLast().members().stream()
        .filter(member -> {
          Transcript second = new Transcript(notInEarlierViews(first, member)::contains);
          variant.run(PLAN, second);
          return keysAgree(views, List.copyOf(second.views.values()));
        })
        .toList();
  }

  /** Its last leaf, if it has one, and its handshakes' secrets, which are in no view's key. */
  private static Set<Value> notInEarlierViews(Transcript transcript, String member) {
    Set<Value> own = new HashSet<>(Audit.drawnBy(transcript.victims(), member));
    List<View> views = List.copyOf(transcript.views.values());
    Lineage lineage = new Lineage(transcript);
    views.subList(0, views.size() - 1).forEach(view -> own.removeAll(lineage.leavesOf(view.key())));
    return own;
  }

  /** Whether the last views have one key. Anything else that differs would spoil the experiment. */
  private static boolean keysAgree(List<View> first, List<View> second) {
    int last = first.size() - 1;
    if (second.size() != first.size()
        || !second.subList(0, last).equals(first.subList(0, last))
        || !second.getLast().members().equals(first.getLast().members())) {
      throw new AssertionError("one bit changed more than the last key: " + first + second);
    }
    return first.getLast().key().equals(second.getLast().key());
  }
}

package harrow.lab.schedule;

import harrow.lab.plan.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** What really happened to one group, so far. One thread adds to it, and any may read. */
public final class History {
  /** After this long untouched, a group must be at rest. */
  public static final long QUIET_US = 10_000_000;

  /** A message is calm only if no touch follows this soon. */
  public static final long CALM_AHEAD_US = 5_000_000;

  private final Plan plan;
  private final int group;
  private final List<Epoch> epochs = new CopyOnWriteArrayList<>();
  private final boolean hasRelays;
  private Situation last;

  History(Plan plan, int group, Situation initial) {
    this.plan = plan;
    this.group = group;
    hasRelays = plan.relays().findAny().isPresent();
    last = initial;
    epochs.add(new Epoch(plan, group, null, initial));
  }

  void add(Step step) {
    // Most steps crash or restart a stranger, and only a relay could matter then.
    boolean mayTouch = hasRelays || !last.differsOnlyOutside(group, step.after());
    last = step.after();
    if (mayTouch && latest().touchedBy(group, step.after())) {
      epochs.add(new Epoch(plan, group, step, step.after()));
    }
  }

  public List<Epoch> epochs() {
    return epochs;
  }

  public Epoch latest() {
    return epochs.getLast();
  }

  public Epoch at(long timeUs) {
    return epochs.get(indexAt(timeUs));
  }

  /** Whether nothing touched the group from 10 s before this time until 5 s after it. */
  public boolean calm(long timeUs) {
    Epoch epoch = at(timeUs + CALM_AHEAD_US - 1);
    return !epoch.disturbed() && epoch.startUs() + QUIET_US <= timeUs;
  }

  /** Whether two nodes have been {@link Epoch#together} ever since this time. */
  public boolean togetherSince(int node, int other, long sinceUs) {
    return together(node, other, sinceUs, Long.MAX_VALUE);
  }

  /** The same, between two times. */
  public boolean together(int node, int other, long sinceUs, long untilUs) {
    for (int i = indexAt(sinceUs); i <= indexAt(untilUs); i++) {
      if (!epochs.get(i).together(node, other)) {
        return false;
      }
    }
    return true;
  }

  /**
   * What a deadline comes to for these nodes in an epoch. The links of the epoch before count too,
   * since they set how soon a member can notice the change.
   */
  public long deadlineUs(int index, long plainUs, int... nodes) {
    Epoch epoch = epochs.get(index);
    Epoch before = epochs.get(Math.max(0, index - 1));
    boolean stretched =
        Arrays.stream(nodes).anyMatch(node -> before.stretches(node) || epoch.stretches(node));
    return (stretched ? 2 * plainUs : plainUs) + epoch.messageUs();
  }

  /** When the last of the latest epoch's deadlines ends. */
  public long restUs() {
    int index = epochs.size() - 1;
    Epoch epoch = epochs.get(index);
    int[] nodes = epoch.sides().stream().flatMapToInt(Arrays::stream).toArray();
    return epoch.startUs() + deadlineUs(index, QUIET_US, nodes);
  }

  public int indexAt(long timeUs) {
    int index = epochs.size() - 1;
    while (epochs.get(index).startUs() > timeUs) {
      index--;
    }
    return index;
  }
}

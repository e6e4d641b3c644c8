package harrow.lab.hosts;

import harrow.lab.record.Recording;
import harrow.lab.schedule.Chronicle;
import harrow.lab.schedule.Step;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Who judges which group in a round, and from whose records. Every machine derives the same. */
final class Docket {
  /** With more, machine 0 would spend longer adding up their findings than they spend judging. */
  private static final int MAX_JUDGES = 100;

  private final Hosts hosts;
  private final Note.Roll roll;
  private final Recording run;
  private final Map<Integer, List<Integer>> groupsByJudge = new TreeMap<>();

  Docket(Hosts hosts, Recording local, Note.Roll roll) {
    this.hosts = hosts;
    this.roll = roll;
    run = withLosses(hosts, local, roll.lostUs()).withFreezes(roll.freezes());
    // From the far end, which spares machine 0 in a large run.
    List<Integer> judges =
        IntStream.range(0, hosts.count())
            .filter(machine -> !roll.lostUs().containsKey(machine))
            .boxed()
            .toList()
            .reversed();
    int count = Math.min(Math.min(MAX_JUDGES, judges.size()), roll.groups().size());
    for (int judge = 0; judge < count; judge++) {
      groupsByJudge.put(
          judges.get(judge),
          IntStream.iterate(judge, i -> i < roll.groups().size(), i -> i + count)
              .mapToObj(roll.groups()::get)
              .toList());
    }
  }

  /** The local recording, with each lost machine's crash at the time when it was last heard. */
  static Recording withLosses(Hosts hosts, Recording local, Map<Integer, Long> lostUs) {
    Map<Long, BitSet> losses = new TreeMap<>();
    lostUs.forEach((machine, atUs) ->
        hosts
            .nodesOf(machine)
            .forEach(
                losses.computeIfAbsent(Math.min(atUs, local.endUs()), _ -> new BitSet())::set));
    Chronicle chronicle = local.chronicle().withLosses(local.zeroUs(), losses);
    return new Recording(
        local.plan(), chronicle, local.zeroUs(), local.endUs(), local.seats(), local.nodes());
  }

  Recording run() {
    return run;
  }

  int round() {
    return roll.round();
  }

  Map<Integer, List<Integer>> groupsByJudge() {
    return groupsByJudge;
  }

  /** The machines, lost ones aside, with a node that was ever meant to be in the group. */
  Set<Integer> witnesses(int group) {
    Set<Integer> machines = new TreeSet<>();
    everIn(group).stream().map(hosts::machineOf).forEach(machines::add);
    machines.removeAll(roll.lostUs().keySet());
    return machines;
  }

  private BitSet everIn(int group) {
    BitSet nodes = new BitSet();
    run.plan().groups().get(group).members().forEach(nodes::set);
    for (Step step : run.chronicle().steps()) {
      nodes.or(step.after().members().get(group));
    }
    return nodes;
  }
}

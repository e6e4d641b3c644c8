package harrow.lab.plan;

import harrow.lab.scenario.Action;
import harrow.lab.scenario.CoreCosts;
import harrow.lab.scenario.Link;
import harrow.lab.scenario.Scenario;
import harrow.lab.scenario.ScenarioException;
import harrow.lab.scenario.Target;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;

/** Tries every selector once, so that a mistake in the last event shows before anything starts. */
final class Selectors {
  private Selectors() {}

  static void check(Plan plan) {
    plan.scenario().links().forEach(link -> check(plan, link));
    plan.scenario().hazards().core().flatMap(CoreCosts::slowest).ifPresent(plan::nodes);
    plan.scenario().traffic().forEach(flow -> plan.groups(flow.groups()));
    plan.scenario().events().forEach(event -> check(plan, event));
  }

  private static void check(Plan plan, Link link) {
    switch (link) {
      case Link.Between between -> List.of(between.one(), between.other()).forEach(plan::sites);
      case Link.Within within -> plan.sites(within.sites());
      case Link.Uplink uplink -> plan.sites(uplink.sites());
    }
  }

  private static void check(Plan plan, Scenario.Event event) {
    switch (event.action()) {
      case Action.Isolate isolate -> check(plan, event, isolate.target());
      case Action.Crash crash -> check(plan, event, crash.target());
      case Action.Pause pause -> check(plan, event, pause.target());
      case Action.Stall stall -> check(plan, event, stall.target());
      case Action.Clock clock -> check(plan, event, clock.target());
      case Action.Readdress(Target target) -> {
        check(plan, event, target);
        if (target instanceof Target.Sites chosen) {
          for (int site : plan.sites(chosen.sites()).stream().toArray()) {
            if (!plan.sites().get(site).nat()) {
              throw new ScenarioException(
                  chosen.sites().key(),
                  plan.sites().get(site).name() + " has no NAT: name its nodes instead");
            }
          }
        }
      }
      case Action.Move move -> {
        check(plan, event, move.target());
        if (plan.sites(move.to()).cardinality() > 1) {
          throw new ScenarioException(move.to().key(), "must name one site");
        }
      }
      case Action.Split split -> split.sides().forEach(plan::sites);
      case Action.CutPairs cut -> List.of(cut.from(), cut.to()).forEach(plan::sites);
      case Action.Degrade degrade -> check(plan, degrade.link());
      case Action.Leave leave -> checkPick(event, leave.pick(), plan.groups(leave.groups()));
      case Action.Join join -> checkPick(event, join.pick(), plan.groups(join.groups()));
      case Action.Scatter _, Action.Heal _ -> {}
    }
  }

  private static void check(Plan plan, Scenario.Event event, Target target) {
    switch (target) {
      case Target.Sites sites -> checkPick(event, sites.pick(), plan.sites(sites.sites()));
      case Target.Nodes nodes -> checkPick(event, nodes.pick(), plan.nodes(nodes.nodes()));
      case Target.Machines machines ->
          checkPick(event, machines.pick(), plan.nodes(machines.nodes()));
      case Target.Busiest busiest -> plan.groups(busiest.group());
    }
  }

  private static void checkPick(Scenario.Event event, OptionalInt pick, BitSet matches) {
    if (pick.orElse(0) > matches.cardinality()) {
      throw new ScenarioException(
          event.key() + ".pick", "only " + matches.cardinality() + " match");
    }
  }
}

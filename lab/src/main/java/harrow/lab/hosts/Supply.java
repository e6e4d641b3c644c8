package harrow.lab.hosts;

import harrow.lab.scenario.Action;
import harrow.lab.scenario.Link;
import harrow.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Who gives the links between machines their delay and loss. */
public enum Supply {
  /** A delay line on each machine, on top of whatever the machines' network adds. */
  LAB,
  /** The machines' own network, as it is. */
  GIVEN;

  String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  String note() {
    return switch (this) {
      case LAB ->
          "a delay line on each machine added the scenario's delay and loss to its network's";
      case GIVEN ->
          "the machines' own network supplied delay and loss, in place of the scenario's;"
              + " machines says what they were";
    };
  }

  List<String> notApplied(Hosts hosts) {
    Scenario scenario = hosts.plan().scenario();
    List<String> gaps = new ArrayList<>();
    if (scenario.everyLink().stream().anyMatch(Link.Uplink.class::isInstance)) {
      gaps.add("uplink caps: machines cannot share a queue");
    }
    if (this == GIVEN
        && scenario.events().stream().anyMatch(e -> e.action() instanceof Action.Degrade)) {
      gaps.add("degrade events: the network was given");
    }
    if (this == GIVEN && qualities(scenario).anyMatch(quality -> quality.mtu().isPresent())) {
      gaps.add("mtu: the network was given");
    }
    if (this == GIVEN
        && qualities(scenario).anyMatch(quality -> quality.lossBurstMs().isPresent())) {
      gaps.add("loss_burst_ms: the network was given");
    }
    if (scenario.everyLink().stream().anyMatch(Link.Within.class::isInstance)
        && hosts.count() < hosts.plan().nodes().size()) {
      gaps.add("conditions within a site, between nodes of one machine");
    }
    if (scenario.everyLink().stream().anyMatch(Link.Between.class::isInstance)
        && hosts.anyHoldsTwoSites()) {
      gaps.add("conditions between sites, where a machine holds nodes of more than one");
    }
    return gaps;
  }

  private static Stream<Link.Quality> qualities(Scenario scenario) {
    return scenario.everyLink().stream()
        .flatMap(link ->
            switch (link) {
              case Link.Between between -> Stream.of(between.quality());
              case Link.Within within -> Stream.of(within.quality());
              case Link.Uplink _ -> Stream.empty();
            });
  }
}

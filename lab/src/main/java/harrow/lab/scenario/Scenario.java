package harrow.lab.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;

/** A scenario file as written, before any draw. Times are microseconds after time 0. */
public record Scenario(
    String name,
    long seed,
    long durationUs,
    boolean siteLabels,
    boolean preload,
    List<Sites> sites,
    List<Link> links,
    List<Groups> groups,
    List<Flow> traffic,
    List<Event> events,
    Hazards hazards) {

  /** One {@code [[site]]} entry, with its count spelled out as names. */
  public record Sites(String key, List<String> names, int nodes, boolean nat, int relays) {}

  /** One {@code [[group]]} entry, with its count spelled out as names. */
  public record Groups(
      String key, List<String> names, Range size, Selector from, OptionalInt sites) {}

  /** One {@code [[traffic]]} entry. */
  public record Flow(
      Selector groups,
      double perS,
      Range bytes,
      double groupSkew,
      double senderSkew,
      long fromUs,
      long untilUs,
      Handling handling) {}

  /** One {@code [[event]]} entry. The verb is its {@code do}. */
  public record Event(
      String key,
      String verb,
      Action action,
      long atUs,
      OptionalLong forUs,
      OptionalLong everyUs,
      long untilUs,
      long jitterUs) {}

  public Scenario withSeed(long other) {
    return new Scenario(
        name,
        other,
        durationUs,
        siteLabels,
        preload,
        sites,
        links,
        groups,
        traffic,
        events,
        hazards);
  }

  public Scenario withHazards(Hazards other) {
    return new Scenario(
        name, seed, durationUs, siteLabels, preload, sites, links, groups, traffic, events, other);
  }

  /** Whether it has a NAT or a change of address, and so needs subnets and routers. */
  public boolean routed() {
    return sites.stream().anyMatch(Sites::nat)
        || events.stream()
            .map(Event::action)
            .anyMatch(
                action -> action instanceof Action.Readdress || action instanceof Action.Move);
  }

  /** Every link entry that is ever in force, those of {@code degrade} events included. */
  public List<Link> everyLink() {
    List<Link> all = new ArrayList<>(links);
    for (Event event : events) {
      if (event.action() instanceof Action.Degrade(Link link)) {
        all.add(link);
      }
    }
    return all;
  }
}

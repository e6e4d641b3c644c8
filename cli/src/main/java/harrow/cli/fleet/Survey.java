package harrow.cli.fleet;

import harrow.node.fleet.Board;
import harrow.node.fleet.FleetList;
import harrow.node.fleet.Report;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The fleet as one look has shown it.
 *
 * @param takenMs when its oldest part was seen
 * @param failures why some of it may be stale, for a fault of this node's own
 */
record Survey(String node, long takenMs, Map<String, Sighting> byDevice, List<String> failures) {
  /** A device that has moved has left a report in its former group. */
  private static final Comparator<Sighting> BY_WORTH =
      Comparator.comparing(Sighting::isInTouch)
          .thenComparing(each -> each.heardMs().orElse(Long.MIN_VALUE));

  /** With {@code unlistedToo}, it also has the devices that report in those groups unlisted. */
  static Survey of(
      long nowMs,
      String node,
      Predicate<String> isRevoked,
      List<FleetList.Device> devices,
      boolean unlistedToo,
      Collection<Outpost> outposts) {
    Map<String, FleetList.Device> listed =
        devices.stream()
            .collect(
                Collectors.toMap(FleetList.Device::name, Function.identity(), (one, _) -> one));
    Map<String, List<FleetList.Device>> byGroup =
        devices.stream().collect(Collectors.groupingBy(FleetList.Device::fleet));
    Map<String, Sighting> all = new HashMap<>();
    for (Outpost at : outposts) {
      List<FleetList.Device> here = new ArrayList<>(byGroup.getOrDefault(at.group, List.of()));
      at.board
          .reports()
          .filter(post ->
              listed.get(post.author()) instanceof FleetList.Device device
                  ? !device.fleet().equals(at.group)
                  : unlistedToo)
          .forEach(post -> here.add(asReported(post, at.group)));
      for (FleetList.Device device : here) {
        Sighting seen = Sighting.of(nowMs, device, at, isRevoked.test(device.name()));
        all.merge(
            device.name(),
            listed.containsKey(device.name()) ? seen : seen.unlisted(),
            Survey::better);
      }
    }
    Map<String, Outpost> byName =
        outposts.stream().collect(Collectors.toMap(at -> at.group, Function.identity()));
    for (FleetList.Device device : devices) {
      List<Errand> former =
          device.former().stream()
              .flatMap(group -> Stream.ofNullable(byName.get(group)))
              .flatMap(at -> Errand.atFormer(at, device.name()).stream())
              .toList();
      all.computeIfPresent(device.name(), (_, seen) -> seen.withFormer(former));
    }
    List<String> failures =
        outposts.stream().map(Outpost::failure).filter(it -> !it.isEmpty()).distinct().toList();
    return new Survey(node, nowMs, all, failures);
  }

  private static FleetList.Device asReported(Board.Post post, String group) {
    return new FleetList.Device(
        post.author(), Report.parse(post.text()).map(Report::site).orElse(""), group);
  }

  private static Sighting better(Sighting one, Sighting other) {
    return BY_WORTH.compare(one, other) >= 0 ? one : other;
  }

  /** Adds a look at other groups. */
  Survey and(Survey later) {
    Map<String, Sighting> all = new HashMap<>(byDevice);
    later.byDevice.forEach((name, seen) -> all.merge(name, seen, Survey::better));
    return new Survey(node, takenMs, all, failures).failing(later.failures);
  }

  Survey failing(List<String> more) {
    List<String> all = Stream.concat(failures.stream(), more.stream()).distinct().toList();
    return new Survey(node, takenMs, byDevice, all);
  }

  /** A device that an earlier look found was heard then, though its last report may be older. */
  Survey after(Survey earlier) {
    Map<String, Sighting> all = new HashMap<>(byDevice);
    all.replaceAll((name, seen) ->
        seen.heardAt(Optional.ofNullable(earlier.byDevice.get(name)).flatMap(Sighting::heardMs)));
    return new Survey(node, takenMs, all, failures);
  }

  /** Trouble comes first. */
  List<Site> sites() {
    Map<String, List<Sighting>> bySite = new TreeMap<>();
    byDevice.values().stream()
        .sorted(Comparator.comparing(Concern::worstOf).thenComparing(Sighting::name))
        .forEach(it -> bySite.computeIfAbsent(it.device().site(), _ -> new ArrayList<>()).add(it));
    return bySite.entrySet().stream()
        .map(each -> new Site(each.getKey(), each.getValue()))
        .sorted(Site.WORST_FIRST)
        .toList();
  }
}

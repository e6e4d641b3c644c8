package harrow.cli.ca;

import harrow.cli.ca.EarlierRuns.Place;
import harrow.cli.front.Words;
import harrow.node.fleet.FleetList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each device of a roster that names coordinators a fleet group, which only devices of its
 * own site share. So their reports cross no uplink until a coordinator asks.
 */
final class FleetPlan {
  /** Every member syncs every report to its disk, so a larger site has several groups. */
  static final int MOST_MEMBERS = 64;

  private static final int MOST_SITE_CHARS = 40;

  private final List<RosterFile.Row> rows;
  private final EarlierRuns earlier;
  private final Map<String, Place> before = new HashMap<>();
  private final Map<String, String> groupByDevice = new HashMap<>();
  private final Map<String, Integer> members = new HashMap<>();
  private final Map<String, List<FleetList.Device>> byCoordinator = new LinkedHashMap<>();

  FleetPlan(List<RosterFile.Row> given, EarlierRuns earlier) {
    this.earlier = earlier;
    given.forEach(row -> earlier.placeOf(row.name()).ifPresent(it -> before.put(row.name(), it)));
    rows = given.stream().map(this::completed).toList();
    // A device keeps its group, so that a new row changes no other device's directory.
    managed().forEach(row -> earlierGroupOf(row).ifPresent(group -> place(row, group)));
    managed()
        .filter(row -> !groupByDevice.containsKey(row.name()))
        .forEach(row -> place(row, firstWithRoom(stemOf(siteOf(row)))));
  }

  /** The roster's rows, with what each device had in the place of a column that is absent. */
  List<RosterFile.Row> rows() {
    return rows;
  }

  private RosterFile.Row completed(RosterFile.Row row) {
    Optional<Place> place = Optional.ofNullable(before.get(row.name()));
    return new RosterFile.Row(
        row.line(),
        row.name(),
        row.grants(),
        row.join(),
        row.site().or(() -> place.map(Place::site).filter(it -> !it.isEmpty())),
        row.peers(),
        row.coordinators().or(() -> place.map(Place::coordinators).filter(it -> !it.isEmpty())));
  }

  /** Throws if the device is in a fleet, and neither the row nor an earlier run says where. */
  void requirePlace(RosterFile.Row row) {
    boolean needsSite = row.site().isEmpty() && groupOf(row.name()).isPresent();
    if (before.containsKey(row.name()) || (row.coordinators().isPresent() && !needsSite)) {
      return;
    }
    for (String group : earlier.fleetsOf(row.name())) {
      if (!grantsOf(row).contains(group)) {
        throw new IllegalArgumentException(
            "%s reports in %s, and its settings are not under --out: give the roster a column `%s`"
                .formatted(row.name(), group, needsSite ? "site" : "coordinators"));
      }
    }
  }

  Optional<String> groupOf(String device) {
    return Optional.ofNullable(groupByDevice.get(device));
  }

  /** The devices that name it as a coordinator, if any do. */
  Optional<FleetList> listOf(String device) {
    return Optional.ofNullable(byCoordinator.get(device))
        .map(all -> all.stream().sorted(Comparator.comparing(FleetList.Device::name)).toList())
        .map(all -> new FleetList(all).after(earlier.listOf(device)));
  }

  /** The row's own, and those that its part in the fleet takes. */
  List<String> grantsOf(RosterFile.Row row) {
    List<String> grants = new ArrayList<>(row.grants());
    groupOf(row.name()).ifPresent(grants::add);
    if (byCoordinator.containsKey(row.name())) {
      grants.add(FleetList.PREFIX + "*");
    }
    return grants.stream().distinct().toList();
  }

  List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    Set<String> names = rows.stream().map(RosterFile.Row::name).collect(Collectors.toSet());
    List<String> absent =
        byCoordinator.keySet().stream().filter(it -> !names.contains(it)).toList();
    if (!absent.isEmpty()) {
      warnings.add(
          "these coordinators have no row, so they get no list of the fleet, and whoever has such a name will be obeyed: "
              + Words.list(absent));
    }
    List<String> homeless =
        managed().filter(row -> siteOf(row).isEmpty()).map(RosterFile.Row::name).toList();
    if (!homeless.isEmpty()) {
      warnings.add(
          "these have coordinators and no site, so their reports may cross uplinks all day: "
              + Words.list(homeless));
    }
    return warnings;
  }

  private Stream<RosterFile.Row> managed() {
    return rows.stream().filter(row -> !row.coordinators().orElse(List.of()).isEmpty());
  }

  private void place(RosterFile.Row row, String group) {
    groupByDevice.put(row.name(), group);
    members.merge(group, 1, Integer::sum);
    for (String coordinator : row.coordinators().orElseThrow()) {
      byCoordinator
          .computeIfAbsent(coordinator, _ -> new ArrayList<>())
          .add(
              new FleetList.Device(
                  row.name(), siteOf(row), group, earlier.everyFleetOf(row.name())));
    }
  }

  private Optional<String> earlierGroupOf(RosterFile.Row row) {
    if (before.get(row.name()) instanceof Place place
        && place.site().equals(siteOf(row))
        && !place.fleet().isEmpty()) {
      return Optional.of(place.fleet());
    }
    String stem = stemOf(siteOf(row));
    return earlier.fleetsOf(row.name()).stream()
        .filter(it -> it.startsWith(stem) && it.substring(stem.length()).matches("(\\.[0-9]+)?"))
        .findFirst();
  }

  private String firstWithRoom(String stem) {
    String group = stem;
    for (int part = 2; members.getOrDefault(group, 0) >= MOST_MEMBERS; part++) {
      group = stem + "." + part;
    }
    return group;
  }

  private static String siteOf(RosterFile.Row row) {
    return row.site().orElse("");
  }

  /** A label that cannot stand in a group's name as it is gets a hash, to keep it from its like. */
  private static String stemOf(String site) {
    String plain = site.replaceAll("[^A-Za-z0-9_-]", "-");
    plain = plain.substring(0, Math.min(plain.length(), MOST_SITE_CHARS));
    return FleetList.PREFIX
        + (site.isEmpty()
            ? "_"
            : plain.equals(site) ? site : "%s-%08x".formatted(plain, site.hashCode()));
  }
}

package harrow.node.fleet;

import harrow.node.clients.StoreUsage;
import harrow.node.version.Build;
import harrow.protocol.api.Bottleneck;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Status;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Boils a node's status down to a report of bounded size. */
final class Digest {
  private static final int MOST_GROUPS = 64;
  private static final int MOST_NAMES = 16;
  private static final int MOST_TROUBLES = 4;
  private static final int MOST_CHARS = 200;

  private final Host host;

  /** The groups whose sends waited at the last look. Those of any busy group do now and then. */
  private Set<String> waited = Set.of();

  Digest(Host host) {
    this.host = host;
  }

  Report take(long nowUs, String incarnation) {
    Protocol protocol = host.switchboard().protocol();
    Status status = protocol.status(nowUs);
    List<Status.Group> groups =
        status.groups().stream().filter(each -> protocol.belongs(each.group())).toList();
    Set<String> misses = new TreeSet<>();
    groups.forEach(each -> misses.addAll(each.missing()));
    List<Report.Group> lines =
        groups.stream()
            .map(each -> new Report.Group(each.group(), each.missing().size(), heldBack(each)))
            .sorted(
                Comparator.comparing((Report.Group each) -> each.heldBack().isEmpty())
                    .thenComparing(Report.Group::isWell)
                    .thenComparing(Report.Group::name))
            .limit(MOST_GROUPS)
            .toList();
    waited =
        groups.stream()
            .filter(each -> !waitsFor(each).isEmpty())
            .map(Status.Group::group)
            .collect(Collectors.toSet());
    return new Report(
        incarnation,
        Build.VERSION,
        status.site().name(),
        lines,
        misses.size(),
        misses.stream().limit(MOST_NAMES).toList(),
        troubles(status).distinct().limit(MOST_TROUBLES).map(Digest::cut).toList());
  }

  private String heldBack(Status.Group group) {
    if (group.bottleneck() instanceof Bottleneck(var cause, String node, String peer)) {
      return peer.isEmpty()
          ? "the " + cause.word() + " of " + node
          : "the link between " + node + " and " + peer;
    } else if (!group.unlisted().isEmpty()) {
      return cut("taking part, but in no view: " + String.join(", ", group.unlisted()));
    }
    return waited.contains(group.group()) ? cut(waitsFor(group)) : "";
  }

  private static String waitsFor(Status.Group group) {
    if (!group.waitingFor().isEmpty()) {
      return "a rekey that waits for " + String.join(", ", group.waitingFor());
    } else if (!group.heldBecause().isEmpty()) {
      return group.heldBecause();
    }
    return group.phase().equals("open") ? "" : "it is still " + group.phase();
  }

  private Stream<String> troubles(Status status) {
    Stream<String> disks =
        host.switchboard().stores().stream()
            .map(StoreUsage::failure)
            .filter(failure -> !failure.isEmpty())
            .map(failure -> "its store fails: " + failure);
    Stream<String> twins = status.twins().stream().map(name -> "it sees two devices named " + name);
    return Stream.of(disks, twins, host.troubles().stream()).flatMap(each -> each);
  }

  private static String cut(String text) {
    return text.codePointCount(0, text.length()) <= MOST_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MOST_CHARS)) + "...";
  }
}

package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The neighbours that this node takes besides those in the tree, to get around disks that fail (X7)
 * and members that may not hold some kept messages (H5).
 */
final class Detours {
  /** A member to which there is no link by then counts as out of reach. It is still tried. */
  private static final long DIAL_US = 60 * SECOND;

  private final Replicas.Context context;
  private final Records records;
  private final List<Partner> partners;

  private Set<String> all = Set.of();
  private Set<String> bypasses = Set.of();
  private Set<String> hubs = Set.of();
  private long dialledUs;

  Detours(Replicas.Context context, Records records, List<Partner> partners) {
    this.context = context;
    this.records = records;
    this.partners = partners;
  }

  void review(Kept kept, Bulk.View view, boolean failing) {
    Set<String> unsound = new TreeSet<>(namesOf(Partner::isFailing));
    if (failing) {
      unsound.add(context.identity().name());
    }
    Set<String> named = new TreeSet<>();
    for (Partner partner : partners) {
      named.addAll(hubsOf(partner, unsound));
    }
    named.remove(context.identity().name());
    hubs = Set.copyOf(named);
    try {
      bypasses =
          partners.isEmpty()
              ? Set.of()
              : kept.bypass.choose(
                  kept.posts(), view.parent(), namesOf(Partner::turnsToUs), unsound);
    } catch (StorageFailure e) {
      // A full disk still has something to give. One that cannot be read must still say so.
      if (!failing) {
        throw e;
      }
      bypasses = Set.of();
    }
    bypasses.stream().filter(name -> !view.branches().contains(name)).forEach(named::add);
    if (!named.equals(all)) {
      all = named;
      dialledUs = records.nowUs();
      context.outputs().detour(records.group, named);
    }
  }

  /**
   * A node whose disk hangs cannot tell which of its neighbours are sound, and names them all. The
   * hub turns to them all, since another that hangs will not come by itself.
   */
  private List<String> hubsOf(Partner partner, Set<String> unsound) {
    List<String> tried = upToFirstSound(partner.detours(), unsound);
    return partner.isHung() && !tried.contains(context.identity().name())
        ? tried
        : partner.detours();
  }

  /** Those that fail stay neighbours, since only they can say that they have recovered. */
  static List<String> upToFirstSound(List<String> candidates, Set<String> unsound) {
    long failing = candidates.stream().takeWhile(unsound::contains).count();
    return candidates.stream().limit(failing + 1).toList();
  }

  /**
   * A failing node names one sound neighbour as the hub of the others, and passes other hubs on.
   */
  List<String> inPlaceOfThisNode(Partner receiver) {
    Stream<String> hub =
        partners.stream()
            .filter(
                partners.stream().anyMatch(Partner::isSound)
                    ? Partner::isSound
                    : each -> !each.isFailing())
            .map(each -> each.neighbour)
            .sorted(Comparator.comparing(Neighbour::way).thenComparingLong(Neighbour::id))
            .limit(1)
            .map(Neighbour::name);
    Stream<String> others =
        partners.stream()
            .filter(other -> !other.equals(receiver))
            .flatMap(other ->
                other.isHung() ? Stream.of(other.neighbour.name()) : other.detours().stream());
    return Stream.concat(hub, others)
        .filter(name -> !name.equals(receiver.neighbour.name()))
        .distinct()
        .limit(Offer.MAX_DETOURS)
        .toList();
  }

  /**
   * Whether others exchange through this node, and have a sound hub to take instead. That does not
   * depend on whether other slow disks stand aside, or they would take turns for ever.
   */
  boolean canSpareThisNode() {
    return partners.size() > 1 && partners.stream().anyMatch(Partner::isSound);
  }

  boolean includes(String member) {
    return all.contains(member);
  }

  boolean isBypass(String member) {
    return bypasses.contains(member);
  }

  boolean isHub(String member) {
    return hubs.contains(member);
  }

  /** Whether each of them that is within reach has become a neighbour. */
  boolean areMade() {
    return dueUs() == NEVER;
  }

  long dueUs() {
    return all.isEmpty()
            || records.nowUs() >= dialledUs + DIAL_US
            || namesOf(_ -> true).containsAll(all)
        ? NEVER
        : dialledUs + DIAL_US;
  }

  void onLeft() {
    all = Set.of();
  }

  private Set<String> namesOf(Predicate<Partner> which) {
    return partners.stream()
        .filter(which)
        .map(partner -> partner.neighbour.name())
        .collect(Collectors.toSet());
  }
}

package harrow.protocol.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.store.Offer.Gathered;
import harrow.protocol.store.Piece.Topic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one group's records in step with all of this node's neighbours in it (X6, X7). */
final class Exchange {
  /** An echo never ends if a member withholds its part, so after this only direct offers count. */
  private static final long ECHO_US = 60 * SECOND;

  private static final Bulk.View NO_VIEW = new Bulk.View(0, List.of());

  private final Replicas.Context context;
  private final Records records;
  private final Supplier<Kept> kept;

  /**
   * The cheapest come first, so that what the site already holds does not cross its uplink. Among
   * equals the newest do, since they are the likeliest to have something.
   */
  private final List<Partner> partners = new ArrayList<>();

  private final Echo echo;

  /**
   * What each is offered. A sum takes as long as the view is large, so it is kept for its terms.
   */
  private final Map<Partner, Echo.Sources> sums = new HashMap<>();

  private List<Echo.Sources> terms = List.of();
  private Echo.Sources alone = Echo.Sources.NONE;
  private Bulk.View view = NO_VIEW;

  /**
   * All that this node has made its neighbours, and those of them that are only for kept messages.
   */
  private Set<String> detours = Set.of();

  private Set<String> bypasses = Set.of();
  private Set<String> hubs = Set.of();
  private long echoEndsUs = NEVER;
  private Gathered gathered = Gathered.NOTHING;
  private @Nullable List<Long> fingerprints;

  Exchange(Replicas.Context context, Records records, Supplier<Kept> kept) {
    this.kept = kept;
    this.context = context;
    this.records = records;
    echo = new Echo(context.identity().name());
  }

  /** How much this membership has had from all the others. It never goes back. */
  Gathered gathered() {
    return gathered;
  }

  void onNeighbours(Bulk.View view, List<Neighbour> neighbours) {
    this.view = view;
    echo.onView(view);
    sums.clear();
    echoEndsUs = Math.min(echoEndsUs, records.nowUs() + ECHO_US);
    if (partners.removeIf(partner -> !neighbours.contains(partner.neighbour))) {
      // A reply that was cut short may have brought something.
      announce();
    }
    for (Neighbour neighbour : neighbours) {
      if (partners.stream().noneMatch(partner -> partner.neighbour.equals(neighbour))) {
        partners.add(new Partner(context, records, kept.get(), neighbour));
      }
    }
    partners.sort(
        Comparator.comparing((Partner partner) -> partner.neighbour.way())
            .thenComparingLong(partner -> -partner.neighbour.id()));
  }

  void onLeft() {
    partners.clear();
    view = NO_VIEW;
    echo.onLeft();
    sums.clear();
    detours = Set.of();
    echoEndsUs = NEVER;
    gathered = Gathered.NOTHING;
  }

  void onPiece(long neighbour, byte[] bytes) {
    for (Partner partner : partners) {
      if (partner.neighbour.id() == neighbour) {
        partner.onPiece(Piece.read(bytes));
      }
    }
  }

  Bulk.View view() {
    return view;
  }

  List<Partner> partners() {
    return partners;
  }

  void announce() {
    partners.forEach(Partner::announce);
  }

  void fetchAgain() {
    partners.forEach(Partner::fetchAgain);
  }

  /** How many replies this node awaits from that device. */
  long asksTo(String device) {
    return partners.stream()
        .filter(each ->
            (each.pull.isAsking() || each.filePull.isAsking())
                && each.neighbour.name().equals(device))
        .count();
  }

  /**
   * Does what is due, and returns when more will be.
   *
   * @param failing whether the disk has failed, and has taken nothing since
   * @param fetching whether to ask for records
   */
  long advance(boolean failing, boolean fetching) {
    fingerprints = null;
    partners.forEach(partner -> partner.pull.expire());
    partners.forEach(partner -> partner.filePull.expire());
    long nextUs = NEVER;
    for (Partner partner : partners) {
      nextUs = Math.min(nextUs, partner.answer());
      boolean gainedFiles = partner.filePull.takeGain();
      if (partner.pull.takeGain() || gainedFiles) {
        others(partner).forEach(Partner::announce);
      }
      if (fetching) {
        partner.compare(() -> fingerprints(partner, false));
        nextUs = Math.min(nextUs, fetch(partner, Topic.ASK, each -> each.pull));
        nextUs = Math.min(nextUs, fetch(partner, Topic.FILE_ASK, each -> each.filePull));
      }
    }
    takeDetours(failing);
    if (gathered != Gathered.RECORDS) {
      gathered = higher(gathered, gatheredHere());
    }
    for (Partner partner : partners) {
      nextUs = Math.min(nextUs, offer(partner, failing));
    }
    boolean echoing = gathered != Gathered.RECORDS && records.nowUs() < echoEndsUs;
    return Math.min(nextUs, echoing ? echoEndsUs : NEVER);
  }

  private long offer(Partner partner, boolean failing) {
    String name = partner.neighbour.name();
    boolean bypass = bypasses.contains(name);
    // A bypass closes a ring, in which the members would wait for each other's echoes for ever.
    boolean endsEcho =
        failing
            || ((bypass || partner.turnsToUs())
                && !view.branches().contains(name)
                && !hubs.contains(name));
    return partner.offer(
        detours.contains(name) ? Topic.DETOUR : Topic.OFFER,
        endsEcho ? Gathered.RECORDS : gatheredBeyond(partner),
        endsEcho ? alone() : sourcesBeyond(partner),
        failing,
        failing ? detoursFor(partner) : List.of(),
        bypass,
        () -> fingerprints(partner, failing));
  }

  private Echo.Sources alone() {
    if (alone.view() != view.id() || alone.members().isEmpty()) {
      alone = echo.sum(List.of());
    }
    return alone;
  }

  private long fetch(Partner partner, Topic topic, Function<Partner, Pull> pulls) {
    Pull pull = pulls.apply(partner);
    if (pull.mayAsk()) {
      if (!context.mayAsk().test(partner.neighbour.name())) {
        return records.nowUs() + 100 * MS;
      }
      long serial = context.serials().getAsLong();
      // A second copy over a cheaper way costs less than waiting for a dearer one.
      List<Partner> rivals =
          others(partner)
              .filter(other -> other.neighbour.way().compareTo(partner.neighbour.way()) <= 0)
              .toList();
      byte[] ask =
          pull.ask(
              serial,
              range -> rivals.stream().anyMatch(other -> pulls.apply(other).isFetching(range)));
      if (ask != null) {
        partner.send(topic, serial, ask);
      }
    }
    return pull.dueUs();
  }

  /** A node that is known to be failing must be able to say so, even if it can read nothing. */
  private List<Long> fingerprints(Partner partner, boolean failing) {
    try {
      if (fingerprints == null) {
        fingerprints = records.fingerprints();
      }
      Feeds feeds = kept.get().posts().feeds;
      return feeds.all().isEmpty()
          ? fingerprints
          : Stream.concat(
                  fingerprints.stream(),
                  Stream.of(Feeds.MESSAGES, Feeds.FILES)
                      .map(range -> feeds.fingerprint(range, partner.neighbour.name())))
              .toList();
    } catch (StorageFailure e) {
      if (failing) {
        return List.of();
      }
      throw e;
    }
  }

  /**
   * Whether all has been gathered from the present neighbours, and not merely from earlier ones.
   */
  boolean isInStep() {
    return gatheredHere() == Gathered.RECORDS
        && partners.stream().allMatch(Partner::hasNoMoreToGive);
  }

  /**
   * Whether the echo of the present view names all of those. A neighbour may have yet to find its
   * own parent.
   */
  boolean hasHeardFrom(Set<String> members) {
    return Set.copyOf(view.members()).containsAll(members)
        && echo.coversLatest(partners.stream().map(Partner::sources).toList());
  }

  /**
   * Whether this node has all but the files that its neighbours have gathered in the present view.
   */
  boolean isSettled() {
    return partners.stream().allMatch(partner -> partner.hasGivenAllOf(view.id()))
        && hasAllDetours();
  }

  private boolean hasAllDetours() {
    return partners.stream().map(partner -> partner.neighbour.name()).toList().containsAll(detours);
  }

  /** Whether the group's clock has followed those of other members, and of all beyond them. */
  boolean hasOthersClocks() {
    return hasCompany() && leastOf(partners.stream()) != Gathered.NOTHING;
  }

  /** Nobody makes an offer in a group whose members have stored nothing. */
  boolean hasOffers() {
    return partners.stream().anyMatch(Partner::hasOffered);
  }

  boolean hasCompany() {
    return !partners.isEmpty();
  }

  /** What this node has by the echo, or from its neighbours alone once that is overdue. */
  private Gathered gatheredHere() {
    if (records.nowUs() < echoEndsUs) {
      Gathered least = leastOf(partners.stream());
      return least != Gathered.RECORDS
              || echo.isComplete(partners.stream().map(Partner::sources).toList())
          ? least
          : Gathered.CLOCKS;
    }
    return partners.stream().allMatch(Partner::hasNoMoreToGive)
        ? Gathered.RECORDS
        : Gathered.CLOCKS;
  }

  /** The group's clock is had once for all, but each view may bring members with other records. */
  private Gathered gatheredBeyond(Partner receiver) {
    return higher(
        leastOf(others(receiver)), gathered == Gathered.RECORDS ? Gathered.CLOCKS : gathered);
  }

  private Echo.Sources sourcesBeyond(Partner receiver) {
    List<Echo.Sources> latest = partners.stream().map(Partner::sources).toList();
    if (!latest.equals(terms)) {
      terms = latest;
      sums.clear();
    }
    List<Echo.Sources> parts = others(receiver).map(Partner::sources).toList();
    return parts.stream().allMatch(echo::counts)
        ? sums.computeIfAbsent(receiver, _ -> echo.sum(parts))
        : Echo.Sources.NONE;
  }

  private static Gathered higher(Gathered one, Gathered other) {
    return one.compareTo(other) > 0 ? one : other;
  }

  private Gathered leastOf(Stream<Partner> sources) {
    boolean knowsAll = echoEndsUs != NEVER && hasAllDetours();
    return knowsAll
        ? sources
            .map(each -> each.gathered(echo))
            .min(Comparator.naturalOrder())
            .orElse(Gathered.RECORDS)
        : Gathered.NOTHING;
  }

  /**
   * X7: a failing node names one sound neighbour as the hub of the others, and passes other hubs
   * on.
   */
  private List<String> detoursFor(Partner receiver) {
    Stream<String> hub =
        partners.stream()
            .filter(each -> !each.isFailing())
            .map(each -> each.neighbour)
            .sorted(Comparator.comparing(Neighbour::way).thenComparingLong(Neighbour::id))
            .limit(1)
            .map(Neighbour::name);
    return Stream.concat(hub, others(receiver).flatMap(other -> other.detours().stream()))
        .filter(name -> !name.equals(receiver.neighbour.name()))
        .distinct()
        .limit(Offer.MAX_DETOURS)
        .toList();
  }

  private void takeDetours(boolean failing) {
    Set<String> named = new TreeSet<>();
    if (!failing) {
      partners.forEach(partner -> named.addAll(partner.detours()));
      named.remove(context.identity().name());
    }
    hubs = Set.copyOf(named);
    Set<String> guests =
        partners.stream()
            .filter(Partner::turnsToUs)
            .map(partner -> partner.neighbour.name())
            .collect(Collectors.toSet());
    bypasses =
        failing || partners.isEmpty() ? Set.of() : kept.get().bypasses(view.parent(), guests);
    bypasses.stream().filter(name -> !view.branches().contains(name)).forEach(named::add);
    if (!named.equals(detours)) {
      detours = named;
      context.outputs().detour(records.group, named);
    }
  }

  private Stream<Partner> others(Partner partner) {
    return partners.stream().filter(other -> !other.equals(partner));
  }
}

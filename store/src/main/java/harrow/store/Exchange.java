package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.bulk.Piece;
import harrow.protocol.bulk.Piece.Topic;
import harrow.store.Offer.Gathered;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one group's records in step with all of this node's neighbours in it (X6, X7). */
final class Exchange {
  /**
   * An echo waits for all that lies beyond, which in a ring, or behind a member that withholds its
   * part, is for ever. So once a neighbour has awaited a view's echo for this long, it is given
   * what there is so far, whether or not that view has lasted.
   */
  static final long ECHO_US = 10 * SECOND;

  /** Such a sum can grow by one member at a time, so it is passed on only this often. */
  private static final long PARTIAL_GAP_US = 3 * SECOND;

  private record Partial(Echo.Sources sum, long untilUs) {}

  private static final Bulk.View NO_VIEW = new Bulk.View(0, List.of());

  private final Replicas.Context context;
  private final Records records;
  private final Supplier<Kept> kept;

  /**
   * The cheapest come first, so that what the site already holds does not cross its uplink. Among
   * equals the newest do, since they are the likeliest to have something.
   */
  private final List<Partner> partners = new ArrayList<>();

  final Echo echo;
  private final SecondEcho second;
  private final Newcomers newcomers;

  /**
   * What each is offered. A sum takes as long as the view is large, so it is kept for its terms.
   */
  private final Map<Partner, Echo.Sources> sums = new HashMap<>();

  private List<Echo.Sources> terms = List.of();
  private Echo.Sources alone = Echo.Sources.NONE;
  private Bulk.View view = NO_VIEW;

  private final Detours detours;
  private final Map<Partner, Partial> partials = new HashMap<>();
  private long epoch;
  private boolean hasHadDamage;
  private Gathered gathered = Gathered.NOTHING;
  private @Nullable List<Long> fingerprints;

  Exchange(Replicas.Context context, Records records, Supplier<Kept> kept) {
    this.kept = kept;
    this.context = context;
    this.records = records;
    echo = new Echo(context.identity().name(), records::nowUs);
    second = new SecondEcho(context.identity().name(), partners);
    newcomers = new Newcomers(records, echo);
    detours = new Detours(context, records, partners);
  }

  /**
   * It changes when a membership begins or ends, and when the disk may have lost what it was given.
   */
  long epoch() {
    return epoch;
  }

  /** How much this membership has had from its first view. Only a loss takes it back. */
  Gathered gathered() {
    return gathered;
  }

  void onNeighbours(Bulk.View view, List<Neighbour> neighbours) {
    epoch += isMember() ? 0 : 1;
    this.view = view;
    echo.onView(view);
    newcomers.onView(kept.get().belonging());
    second.onView(view);
    sums.clear();
    partials.clear();
    if (partners.removeIf(partner -> !neighbours.contains(partner.neighbour))) {
      // A reply that was cut short may have brought something.
      announce();
    }
    for (Neighbour neighbour : neighbours) {
      if (partners.stream().noneMatch(partner -> partner.neighbour.equals(neighbour))) {
        partners.add(new Partner(context, records, kept.get(), neighbour, echo.present().number()));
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
    newcomers.onLeft();
    second.onLeft();
    sums.clear();
    partials.clear();
    detours.onLeft();
    epoch++;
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

  /** The disk has failed, so nothing that was gathered counts until it has been compared again. */
  void onLoss() {
    partners.forEach(Partner::onLoss);
    echo.onLoss();
    epoch++;
    gathered = gathered == Gathered.RECORDS ? Gathered.CLOCKS : gathered;
  }

  /** A mended store has the fingerprints that it last offered, and yet has more to give. */
  void onDamage() {
    hasHadDamage = true;
    onLoss();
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
    partners.forEach(partner -> partner.pull.advance());
    partners.forEach(partner -> partner.filePull.advance());
    long nextUs = NEVER;
    for (Partner partner : partners) {
      partner.isEarly = !partner.hasEchoed() && newcomers.isEarly(partner.neighbour.name());
      nextUs = Math.min(nextUs, partner.answer());
      boolean gainedFiles = partner.filePull.takeGain();
      if (partner.pull.takeGain() || gainedFiles) {
        partner.hasGiven = true;
        others(partner).forEach(hasHadDamage ? Partner::offerAgain : Partner::announce);
      }
      if (fetching) {
        partner.compare(() -> fingerprints(partner, false));
        nextUs = Math.min(nextUs, partner.fetch(partners));
      }
    }
    detours.review(kept.get(), view, failing);
    second.hearAskers();
    echo.hear(sourcesOf(partners.stream()));
    if (gathered == Gathered.NOTHING && leastOf(partners.stream()) != Gathered.NOTHING) {
      gathered = Gathered.CLOCKS;
    }
    if (gathered == Gathered.CLOCKS
        && echo.lacking(echo.first()).findAny().isEmpty()
        && leastOf(partners.stream().filter(this::isOfFirstView)) == Gathered.RECORDS
        && second.isDone(echo)) {
      gathered = Gathered.RECORDS;
    }
    for (Partner partner : partners) {
      nextUs = Math.min(nextUs, offer(partner, failing));
    }
    return Math.min(nextUs, detours.dueUs());
  }

  private long offer(Partner partner, boolean failing) {
    String name = partner.neighbour.name();
    boolean bypass = detours.isBypass(name);
    // A bypass closes a ring, in which the members would wait for each other's echoes for ever.
    // Beside a disk that fails, though, it may be the echo's only way.
    boolean endsEcho =
        failing
            || ((bypass || partner.turnsToUs())
                && !view.branches().contains(name)
                && !detours.isHub(name)
                && partners.stream().noneMatch(Partner::isFailing));
    long heldUs =
        partner.isEarly && !endsEcho
            ? newcomers.heldUntilUs(name, sourcesBeyond(partner, true), others(partner).toList())
            : 0;
    long partialsUs = Math.max(heldUs, echo.from(partner.awaitsEchoOf).enteredUs() + ECHO_US);
    boolean waits = !endsEcho && records.nowUs() < partialsUs;
    Echo.Sources sum = endsEcho ? alone(partner, failing) : sourcesBeyond(partner, waits);
    long nextUs = waits ? partialsUs : NEVER;
    if (!endsEcho && !waits) {
      Partial last = partials.getOrDefault(partner, new Partial(Echo.Sources.NONE, 0));
      if (!sum.equals(last.sum) && records.nowUs() < last.untilUs) {
        sum = last.sum;
        nextUs = last.untilUs;
      } else if (!sum.equals(last.sum)) {
        partials.put(partner, new Partial(sum, records.nowUs() + PARTIAL_GAP_US));
      }
    }
    Gathered beyond = waits ? gatheredBeyond(partner) : Gathered.RECORDS;
    if (beyond == Gathered.RECORDS && records.nowUs() < heldUs) {
      beyond = Gathered.CLOCKS;
    }
    if (beyond == Gathered.RECORDS && echo.find(sum.view()) instanceof Echo.Past summed) {
      partner.awaitsEchoOf = Math.max(partner.awaitsEchoOf, summed.number() + 1);
    }
    SecondEcho.Round round = second.sum(endsEcho ? Stream.empty() : others(partner));
    if (second.isNews(round, partner, sum, waits)) {
      nextUs = Math.min(nextUs, partner.propose(round));
    }
    return Math.min(
        nextUs,
        partner.offer(
            detours.includes(name) ? Topic.DETOUR : Topic.OFFER,
            beyond,
            sum,
            failing,
            failing ? detours.inPlaceOfThisNode(partner) : List.of(),
            bypass,
            () -> fingerprints(partner, failing)));
  }

  /** A store that cannot give all that it holds counts as one that hangs, and gives what it can. */
  private Echo.Sources alone(Partner partner, boolean failing) {
    if (failing && (records.isDamaged() || fingerprints(partner, true).isEmpty())) {
      return echo.ofHung(context.identity().name());
    }
    if (alone.view() != view.id() || alone.members().isEmpty()) {
      alone = echo.sum(List.of());
    }
    return alone;
  }

  /** A node that is known to be failing must be able to say so, even if it can read nothing. */
  private List<Long> fingerprints(Partner partner, boolean failing) {
    try {
      if (fingerprints == null) {
        fingerprints = records.fingerprints();
      }
      Feeds feeds = kept.get().posts().feeds;
      return feeds.isEmpty()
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

  boolean canBeSpared() {
    return detours.canSpareThisNode();
  }

  /** Whether all that it lacks of its first view lies on other members' disks that hang. */
  boolean awaitsOnlyHungDisks() {
    return gathered == Gathered.CLOCKS
        && echo.lacking(echo.afterFirst()).findAny().isPresent()
        && echo.lacksOnlyHung(echo.afterFirst());
  }

  boolean hasPulledAll() {
    return partners.stream().allMatch(Partner::hasNoMoreToGive);
  }

  /** Whether that view's echo has come, and each way around a member has been made (X7, H5). */
  boolean hasEchoOf(Echo.Past past) {
    return !hasCompany() || (detours.areMade() && echo.lacksOnlyHung(past));
  }

  /** Whether the group's clock has followed those of other members, and of all beyond them. */
  boolean hasOthersClocks() {
    return hasCompany() && leastOf(partners.stream()) != Gathered.NOTHING;
  }

  /** Nobody makes an offer in a group whose members have stored nothing. */
  boolean hasOffers() {
    return partners.stream().anyMatch(Partner::hasOffered);
  }

  boolean isHung(String member) {
    return echo.showsHung(sourcesOf(partners.stream()), member);
  }

  boolean isMember() {
    return !view.equals(NO_VIEW);
  }

  boolean hasCompany() {
    return !partners.isEmpty();
  }

  private boolean isOfFirstView(Partner partner) {
    return partner.metIn == echo.first().number();
  }

  private List<Echo.Sources> sourcesOf(Stream<Partner> some) {
    return some.map(each ->
            each.isHung() && each.sources().view() != view.id()
                ? echo.ofHung(each.neighbour.name())
                : each.sources())
        .toList();
  }

  /** The group's clock is had once for all, but each view may bring members with other records. */
  private Gathered gatheredBeyond(Partner receiver) {
    return higher(
        leastOf(others(receiver)), gathered == Gathered.RECORDS ? Gathered.CLOCKS : gathered);
  }

  /** One that no longer {@code waits} leaves out whatever is older than it has waited. */
  private Echo.Sources sourcesBeyond(Partner receiver, boolean waits) {
    long oldest = echo.at(records.nowUs() - ECHO_US).number();
    Predicate<Echo.Sources> wanted =
        part ->
            waits || (echo.find(part.view()) instanceof Echo.Past its && its.number() >= oldest);
    List<Echo.Sources> latest =
        sourcesOf(partners.stream()).stream()
            .map(part -> wanted.test(part) ? part : Echo.Sources.NONE)
            .toList();
    if (!latest.equals(terms)) {
      terms = latest;
      sums.clear();
    }
    List<Echo.Sources> parts = sourcesOf(others(receiver)).stream().filter(wanted).toList();
    if (!parts.stream().allMatch(echo::counts)) {
      return Echo.Sources.NONE;
    }
    Echo.Sources sum = sums.computeIfAbsent(receiver, _ -> echo.sum(parts));
    return parts.size() < partners.size() - 1 ? sum.withoutSome() : sum;
  }

  private static Gathered higher(Gathered one, Gathered other) {
    return one.compareTo(other) > 0 ? one : other;
  }

  private Gathered leastOf(Stream<Partner> sources) {
    boolean knowsAll = isMember() && detours.areMade();
    return knowsAll
        ? sources
            .map(each -> each.gathered(echo))
            .min(Comparator.naturalOrder())
            .orElse(Gathered.RECORDS)
        : Gathered.NOTHING;
  }

  private Stream<Partner> others(Partner partner) {
    return partners.stream().filter(other -> !other.equals(partner));
  }
}

package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/** Knows whether a holder within reach may still have kept messages that this node lacks (H6). */
final class Reach {
  /** By then the neighbours have stored a live message that this node could not. */
  private static final long REFETCH_US = SECOND;

  /** What there was no room for is asked for again this often. */
  private static final long RETRY_US = 60 * SECOND;

  /** The store hears of a view's neighbours within this time of the view. */
  private static final long NEW_VIEW_US = 250 * MS;

  /** A start or a crash can leave members that are within reach in other views for this long. */
  private static final long MERGE_US = 5 * SECOND;

  /** A node that is in no view has asked nobody, and members call it only after a while (H10). */
  private static final long CALL_US = 300 * SECOND;

  final ReceiptPolls polls;
  final Outsiders outsiders;
  private final Records records;
  private final Exchange exchange;
  private final Supplier<Belonging> belonging;

  /** The authors of whom something was offered and not taken. */
  private final Set<String> refused = new HashSet<>();

  private Set<String> members = Set.of();
  private boolean missed;
  private long refetchUs = NEVER;
  private long newViewUs;
  private long steadyUs;

  Reach(
      Records records,
      Exchange exchange,
      Outsiders outsiders,
      ReceiptPolls polls,
      Supplier<Belonging> belonging) {
    this.outsiders = outsiders;
    this.records = records;
    this.exchange = exchange;
    this.polls = polls;
    this.belonging = belonging;
    onLeft();
  }

  /** One member has called this outsider, and any other that can will within two of its looks. */
  void onCalled() {
    steadyUs = records.nowUs() + 2 * Bulk.LOOK_US + SECOND;
  }

  void onLeft() {
    members = Set.of();
    steadyUs = records.nowUs() + CALL_US;
  }

  void onView() {
    newViewUs = records.nowUs() + NEW_VIEW_US;
  }

  void onNeighbours() {
    Set<String> latest = Set.copyOf(exchange.view().members());
    // Members that come and go all the time must not put it off for ever.
    if (members.isEmpty() || (!latest.containsAll(members) && isSteady())) {
      steadyUs = records.nowUs() + MERGE_US;
    }
    members = latest;
  }

  /** Some live messages were not stored. */
  void onMissed() {
    missed = true;
    refetchUs = Math.min(refetchUs, records.nowUs() + REFETCH_US);
  }

  void onRefused(String author) {
    refused.add(author);
    refetchUs = Math.min(refetchUs, records.nowUs() + RETRY_US);
  }

  /** Whether it is time to ask again for what was missed or refused. It says so only once. */
  boolean takeRefetch() {
    if (records.nowUs() < refetchUs) {
      return false;
    }
    refetchUs = NEVER;
    missed = false;
    refused.clear();
    return true;
  }

  long view() {
    return exchange.view().id();
  }

  boolean isPresent(String member) {
    return exchange.hasCompany() && members.contains(member) && !exchange.isHung(member);
  }

  boolean isHung(String member) {
    return exchange.hasCompany() && members.contains(member) && exchange.isHung(member);
  }

  /** Whether those that are not in the view have had the time to be. */
  boolean isSteady() {
    return records.nowUs() >= steadyUs;
  }

  /** Whether every member has given what it held in that view or a later one. */
  boolean hasGathered(long sinceView) {
    return (!exchange.hasCompany() && outsiders.hasAllOfTheirViews())
        || (exchange.hasAllSince(sinceView)
            && members.containsAll(belonging.get().present().keySet()));
  }

  boolean hasMissed() {
    return missed;
  }

  /**
   * Whether {@link #hasGathered} holds, and this node has taken all of it that is that author's.
   */
  boolean hasAllOf(String author, long sinceView) {
    return records.nowUs() >= newViewUs
        && !missed
        && !refused.contains(author)
        && hasGathered(sinceView);
  }

  boolean mayHaveUnknownFeeds() {
    return missed || exchange.partners().stream().anyMatch(Partner::mayHaveUnknownFeeds);
  }

  /** Whether {@link #hasAllOf} holds for all authors, in the present view. */
  boolean hasAll() {
    return refused.isEmpty() && hasAllOf("", view());
  }

  /** When one of its answers may change without any news. */
  long dueUs() {
    long nowUs = records.nowUs();
    return Math.min(
        refetchUs,
        Math.min(newViewUs > nowUs ? newViewUs : NEVER, steadyUs > nowUs ? steadyUs : NEVER));
  }
}

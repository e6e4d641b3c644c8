package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Knows who is within this node's reach, and sets the {@link Barrier}s that wait for them (X15).
 */
final class Reach {
  /** By then the neighbours have stored a live message that this node could not. */
  private static final long REFETCH_US = SECOND;

  /** What there was no room for is asked for again this often. */
  private static final long RETRY_US = 60 * SECOND;

  /** A start or a crash can leave members that are within reach in other views for this long. */
  private static final long MERGE_US = 5 * SECOND;

  /** A node that is in no view has asked nobody, and members call it only after a while (H10). */
  private static final long CALL_US = 300 * SECOND;

  /**
   * What this node knew at some time that it had yet to hear or do.
   *
   * @param views how many the exchange will have been told of
   * @param refetches how many times it will have asked again for what it had missed
   */
  record Backlog(long views, long refetches) {}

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
  private long refetches;
  private long viewId;
  private long views;

  /** Whether the node is in a view whose neighbours the exchange has yet to be told. */
  private boolean expectsView;

  private long joinedUs;
  private long steadyUs;
  private long lookUs = NEVER;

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
    viewId = 0;
    onExpectedView();
    steadyUs = records.nowUs() + CALL_US;
  }

  void onView() {
    expectsView = true;
  }

  private void onExpectedView() {
    views++;
    expectsView = false;
  }

  void onNeighbours() {
    Set<String> latest = Set.copyOf(exchange.view().members());
    if (viewId != view()) {
      viewId = view();
      onExpectedView();
    }
    joinedUs = members.isEmpty() ? records.nowUs() : joinedUs;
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
    refetches++;
    missed = false;
    refused.clear();
    return true;
  }

  long view() {
    return exchange.view().id();
  }

  /** When the present view began. */
  long enteredUs() {
    return exchange.echo.present().enteredUs();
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

  /** The same for one who has awaited that since then, and whom later leavers do not hold up. */
  boolean isSteady(long sinceUs) {
    return isSteady()
        || (!members.isEmpty() && records.nowUs() >= Math.max(sinceUs, joinedUs) + 2 * MERGE_US);
  }

  /** For what those within reach hold now. */
  Barrier barrier() {
    return new Barrier(this, exchange);
  }

  Search search() {
    return new Search(this);
  }

  Backlog backlog() {
    return new Backlog(views + (expectsView ? 1 : 0), refetches + (missed ? 1 : 0));
  }

  /** Whether the exchange is in the view that the node was in then, or in a later one. */
  boolean knowsView(Backlog backlog) {
    return views >= backlog.views
        && (!exchange.isMember() || members.containsAll(belonging.get().present().keySet()));
  }

  boolean hasRefetched(Backlog backlog) {
    return refetches >= backlog.refetches;
  }

  /** The neighbours that this node fetches from, in the view or from outside it. */
  List<Partner> sources() {
    return exchange.hasCompany() ? exchange.partners() : outsiders.givers();
  }

  /** When one of them last brought something new. */
  long gainedUs() {
    return sources().stream().mapToLong(each -> each.pull.gainedUs).max().orElse(0);
  }

  boolean hasRefused(String author) {
    return refused.contains(author);
  }

  boolean hasRefusedAny() {
    return !refused.isEmpty();
  }

  long nowUs() {
    return records.nowUs();
  }

  /** Somebody's answer will change at that time, without any news. */
  void lookAgainAt(long atUs) {
    lookUs = atUs > records.nowUs() ? Math.min(lookUs, atUs) : lookUs;
  }

  boolean mayHaveUnknownFeeds() {
    return missed || exchange.partners().stream().anyMatch(Partner::mayHaveUnknownFeeds);
  }

  /** When an answer that was given since this was last asked may change without any news. */
  long takeDueUs() {
    long dueUs = Math.min(Math.min(refetchUs, lookUs), isSteady() ? NEVER : steadyUs);
    lookUs = NEVER;
    return dueUs;
  }
}

package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.bulk.Piece;
import harrow.protocol.bulk.Piece.Topic;
import harrow.store.Offer.Gathered;
import harrow.store.kept.FeedHeader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The exchange with a device that belongs, but is not in the group (H10). It goes one way, and only
 * kept messages that are addressed to that device take it, with the tombstones of all.
 */
final class Outsiders {
  /** Every live message is news to such a device, so a stream of them is offered in batches. */
  private static final long GAP_US = 2 * SECOND;

  final Vouching vouching;
  private final Replicas.Context context;
  private final Records records;
  private final Kept kept;
  private final List<Partner> partners = new ArrayList<>();
  private List<Bulk.Outsider> all = List.of();
  private boolean gives;
  private boolean hasNews;
  private long offerUs;

  Outsiders(Replicas.Context context, Records records, Kept kept) {
    this.context = context;
    this.records = records;
    this.kept = kept;
    vouching = new Vouching(kept, context.serials());
  }

  void onOutsiders(boolean isMember, List<Bulk.Outsider> latest) {
    all = latest;
    gives = isMember;
    hasNews = true;
    partners.removeIf(
        each -> latest.stream().noneMatch(it -> it.neighbour().equals(each.neighbour)));
    if (!gives) {
      if (partners.isEmpty()) {
        kept.reach.onCalled();
      }
      latest.forEach(this::engage);
    }
  }

  private void engage(Bulk.Outsider outsider) {
    if (partners.stream().noneMatch(each -> each.neighbour.equals(outsider.neighbour()))) {
      partners.add(new Partner(context, records, kept, outsider.neighbour(), 0));
    }
  }

  /** That of the credential which it has proved, or -1 if it is not one of them. */
  int generationOf(String device) {
    return all.stream()
        .filter(each -> each.neighbour().name().equals(device))
        .mapToInt(Bulk.Outsider::generation)
        .findFirst()
        .orElse(-1);
  }

  boolean includes(Neighbour neighbour) {
    return all.stream().anyMatch(each -> each.neighbour().equals(neighbour));
  }

  /** Whether this node is the one that is outside, and some member is within its reach. */
  boolean isFetching() {
    return !gives && !partners.isEmpty();
  }

  /** Whether no member within reach has any more to give, or this node is no outsider. */
  boolean hasPulledAll() {
    return gives || partners.stream().allMatch(Partner::hasNoMoreToGive);
  }

  /** The members that this node fetches from, if it is the one that is outside. */
  List<Partner> givers() {
    return gives ? List.of() : partners;
  }

  boolean areSpent() {
    return isFetching() && partners.stream().allMatch(Partner::isSpent);
  }

  boolean hasNews() {
    return hasNews;
  }

  void onChanged() {
    hasNews = true;
    vouching.onChanged();
  }

  /** The state that a reply is about to give, for which a later offer will vouch. */
  long stateToGive() {
    hasNews |= vouching.isBehind() && !vouching.isWaiting();
    return vouching.state();
  }

  void fetchAgain() {
    partners.forEach(Partner::fetchAgain);
  }

  /** What was being fetched may not have been saved. */
  void onLoss() {
    partners.forEach(Partner::onLoss);
  }

  void onPiece(long neighbour, byte[] bytes) {

    for (Partner partner : partners) {
      if (partner.neighbour.id() == neighbour
          && Piece.read(bytes) instanceof Piece piece
          && heeds(piece.topic())) {
        partner.onPiece(piece);
      }
    }
  }

  private boolean heeds(Topic topic) {
    return switch (topic) {
      case RECEIPT, ASK, FILE_ASK -> gives;
      case OWED, REPLY, FILE_REPLY -> !gives;
      case OFFER, DETOUR, HUNG, PARTED, TUNNEL, CLOCK -> false;
      case POLL, ANSWER, PRESSING_POLL, PRESSING_ANSWER -> false;
    };
  }

  /** Does what is due, and returns when more will be. */
  long advance() {
    long nextUs = gives && hasNews && !all.isEmpty() ? announce() : NEVER;
    if (gives && vouching.advance() && vouching.isBehind()) {
      hasNews = true;
      nextUs = offerUs;
    }
    // Such an offer has a state in place of a view.
    var vouched = Echo.Sources.of(vouching.vouched(), new BitSet());
    for (Partner partner : partners) {
      if (gives) {
        nextUs = Math.min(nextUs, partner.answer());
        nextUs =
            Math.min(
                nextUs,
                partner.offer(
                    Topic.OWED,
                    vouched.view() > 0 ? Gathered.RECORDS : Gathered.NOTHING,
                    vouched,
                    false,
                    List.of(),
                    false,
                    () -> fingerprints(partner)));
      } else {
        partner.pull.advance();
        partner.filePull.advance();
        // It has nobody to pass a gain on to.
        var _ = partner.pull.takeGain();
        var _ = partner.filePull.takeGain();
        partner.compare(() -> fingerprints(partner));
        nextUs = Math.min(nextUs, partner.fetch(partners));
      }
    }
    return nextUs;
  }

  private long announce() {
    if (records.nowUs() < offerUs) {
      return offerUs;
    }
    offerUs = records.nowUs() + GAP_US;
    hasNews = false;
    Feeds feeds = kept.posts().feeds;
    for (Bulk.Outsider each : all) {
      if (feeds.all().stream().anyMatch(feed -> isFor(feed, each.neighbour().name()))) {
        engage(each);
      }
    }
    if (!partners.isEmpty()) {
      vouching.begin();
    }
    // A message that has ceased to be in flight changes no fingerprint.
    partners.forEach(Partner::offerAgain);
    return NEVER;
  }

  private boolean isFor(Feed feed, String outsider) {
    Feeds feeds = kept.posts().feeds;
    return feeds.isOffered(feed, records.nowUs()) && feeds.entitlement.admits(feed, outsider);
  }

  /**
   * An outsider has only the tombstones among the claims, so it asks whenever those have changed.
   */
  private long fingerprintOfClaims(Partner partner) {
    if (!gives) {
      return partner.pulledFingerprint(RecordKind.CLAIM.code());
    }
    return kept.posts().feeds.ofMessages().stream()
            .anyMatch(feed -> feed.header.kind() == FeedHeader.Kind.KEYED)
        ? records.shelf.fingerprint(RecordKind.CLAIM.range())
        : 0;
  }

  private List<Long> fingerprints(Partner partner) {
    String name = partner.neighbour.name();
    return List.of(
        fingerprintOfClaims(partner),
        0L,
        kept.fingerprint(Feeds.MESSAGES, name),
        kept.fingerprint(Feeds.FILES, name));
  }
}

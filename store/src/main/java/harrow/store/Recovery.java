package harrow.store;

import org.jspecify.annotations.Nullable;

/** How far this run has learned whether its disk lacks any of its own kept messages (H6). */
final class Recovery {
  private final Kept kept;
  private final Exchange exchange;

  /** Whether this run has ever had all that a view with other members held. */
  private boolean hasCaughtUp;

  private boolean hasMetOthers;
  private @Nullable Search search;

  Recovery(Kept kept, Exchange exchange) {
    this.kept = kept;
    this.exchange = exchange;
  }

  PostWriter.Footing footing() {
    // A send may open the store before it has been told of its neighbours.
    boolean isAlone =
        exchange.isMember() ? !exchange.hasCompany() : kept.belonging().present().size() <= 1;
    if (isAlone && !hasMetOthers) {
      return PostWriter.Footing.HAS_MET_NOBODY;
    }
    return !hasCaughtUp && exchange.hasOffers()
        ? PostWriter.Footing.CATCHING_UP
        : PostWriter.Footing.CAUGHT_UP;
  }

  /** The disk no longer has what was given. */
  void forget() {
    hasCaughtUp = false;
    search = null;
  }

  void advance() {
    hasMetOthers |= exchange.hasOffers();
    if (hasCaughtUp || !exchange.hasCompany()) {
      search = null;
      return;
    }
    search = search == null ? kept.reach.search() : search;
    hasCaughtUp = search.isOver() && !search.barrier().givers().isEmpty();
  }

  /** It is null while a message may yet go out live that the disk has lost. */
  @Nullable Listing answer(Listing.Question question) {
    Posts posts = kept.posts();
    if (kept.live().hasLostInFlight()) {
      return null;
    }
    Listing listing;
    do {
      // One that has just been found damaged would pass for replaced.
      listing = Listing.of(posts, posts.records.self().name(), question, hasCaughtUp);
    } while (posts.removeDamaged());
    return listing;
  }
}

package harrow.protocol.store;

/** How far this run has learned whether its disk lacks any of its own kept messages (H6). */
final class Recovery {
  private final Kept kept;
  private final Exchange exchange;

  /** Whether this run has ever had all that a view with other members held. */
  private boolean hasCaughtUp;

  private boolean hasMetOthers;

  /**
   * Whether it takes and gives none of its own messages, or has done so, while some are {@link
   * Provisional}.
   */
  private boolean withholdsOwn;

  private boolean hasRefusedOwn;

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

  /** A provisional message has been delivered in a view with others. */
  void onHeard() {
    hasMetOthers = true;
    kept.posts().provisional.settle();
  }

  /** Whether a clock of this view that has yet to be heard may show some messages to be too low. */
  boolean awaitsClocks() {
    return kept.posts().provisional.exist() && !exchange.hasOthersClocks();
  }

  /** Returns whether neighbours have anything new to hear or to give. */
  boolean settleProvisional() {
    Provisional provisional = kept.posts().provisional;
    hasMetOthers |= exchange.hasOffers();
    if (provisional.areBehind()
        && provisional.includeAnEarlierRuns()
        && (!exchange.hasCompany() || exchange.mayBringMessages())) {
      withholdsOwn = true;
      hasRefusedOwn = true;
      return false;
    }
    boolean moved = provisional.catchUp() || withholdsOwn;
    withholdsOwn = false;
    if (!awaitsClocks()) {
      provisional.settle();
    }
    return moved;
  }

  void advance() {
    Reach reach = kept.reach;
    hasCaughtUp =
        hasCaughtUp
            || (exchange.hasCompany()
                && !withholdsOwn
                && !reach.hasMissed()
                && reach.hasGathered(reach.view()));
  }

  Listing answer(Listing.Question question) {
    // The echo has passed this node without its own earlier messages.
    boolean cannotTell = hasRefusedOwn && !hasCaughtUp;
    Posts posts = kept.posts();
    return Listing.of(
        posts,
        posts.records.self().name(),
        cannotTell ? new Listing.Question(question.asker(), 0, 0) : question,
        hasCaughtUp);
  }
}

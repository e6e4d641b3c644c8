package harrow.node.clients;

import harrow.store.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Does the reading for every {@link PageFeed} of a node, and bounds it for each client and for the
 * node. A page's size is known only once it is read, so the store's thread skips the reads for
 * which no room is left by then. Their feeds go first the next time.
 */
final class Pages {
  /** Clients' allowances shrink only once this is told, so it must fit the budget's slack. */
  private static final long MAX_UNTOLD_BYTES = 2 << 20;

  private static final int MAX_READS = 256;

  /** Each takes up to 2.5 kB with its ref. Beyond this a request is rejected. */
  private static final int MAX_INQUIRIES = 8192;

  /** An inquiry needs no membership, so it may name any group. A node can be in half as many. */
  private static final int MAX_GROUPS = 2048;

  private record Read<T>(T page, long bytes) {}

  final InboxBudget inboxes = new InboxBudget();

  private final StoreDesk desk;
  private final PageMeter meter = new PageMeter();
  private final List<PageFeed<?>> ready = new ArrayList<>();
  private final List<Inquiry<?>> inquiries = new ArrayList<>();
  private int reads;
  private long turns;

  Pages(StoreDesk desk) {
    this.desk = desk;
  }

  /** Returns why the node cannot take it on, or null if it has. */
  @Nullable String admit(Inquiry<?> inquiry) {
    if (desk.find(inquiry.group) == null && desk.groups().size() >= MAX_GROUPS) {
      return "requests for kept messages are open in too many groups";
    }
    if (inquiries.size() >= MAX_INQUIRIES) {
      return "too many requests for kept messages are open";
    }
    inquiries.add(inquiry);
    return null;
  }

  /** The feed would read now. It must ask again before each {@link #serve}. */
  void ask(PageFeed<?> feed) {
    ready.add(feed);
  }

  void serve() {
    inquiries.removeIf(Inquiry::isOver);
    ready.sort(Comparator.comparingLong(feed -> feed.lastTurn));
    ready.stream().limit(MAX_READS - reads).forEach(this::read);
    ready.clear();
  }

  private <T> void read(PageFeed<T> feed) {
    List<PageMeter> meters = new ArrayList<>(List.of(meter));
    List<BooleanSupplier> rooms = new ArrayList<>(List.of(meter.fits(MAX_UNTOLD_BYTES)));
    for (Session client : feed.clients()) {
      meters.add(client.pages);
      rooms.add(client.pages.fits(PageFeed.roomOf(client) - client.backlogBytes()));
    }
    Function<Replica, T> work = feed.begin();
    long askedUs = desk.nowUs();
    reads++;
    desk.store.<Optional<Read<T>>>read(
        replicas -> {
          if (!rooms.stream().allMatch(BooleanSupplier::getAsBoolean)) {
            return Optional.empty();
          }
          T page = work.apply(replicas.of(feed.group));
          long bytes = feed.weigh(page);
          meters.forEach(each -> each.onRead(bytes));
          return Optional.of(new Read<>(page, bytes));
        },
        answer -> {
          reads--;
          desk.wake();
          if (answer.value() != null && answer.value().orElse(null) instanceof Read<T> done) {
            feed.lastTurn = ++turns;
            meters.forEach(each -> each.onTold(done.bytes));
          }
          answer.match(
              done ->
                  feed.onRead(done.map(Read::page).filter(page -> isCurrent(feed, page, askedUs))),
              feed::onUnreadable);
        });
  }

  /** One from before a pause is read again, once, since what it holds may have expired. */
  private boolean isCurrent(PageFeed<?> feed, Object page, long askedUs) {
    Staleness.deduct(page, desk.nowUs() - askedUs);
    feed.rereads = !feed.rereads && desk.store.hasStoodStill(desk.nowUs());
    return !feed.rereads;
  }
}

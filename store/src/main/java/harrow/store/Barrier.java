package harrow.store;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says when this node has all that the members within its reach held at the time that the barrier
 * was set (X15), as a read index does in Raft. It is for that fixed past: later traffic and later
 * views do not put it off, and it says nothing of them.
 *
 * <p>It first awaits the echo of the view, and then the offers that the neighbours have made by
 * then. Files are not awaited.
 */
final class Barrier {
  private final Reach reach;
  private final Exchange exchange;
  private final Reach.Backlog backlog;

  /** What was given under another of the {@link Exchange#epoch epochs} is lost, or out of date. */
  private long epoch;

  private Echo.@Nullable Past past;
  private @Nullable List<Partner.Ticket> tickets;

  /** Those that the echo lacked when it came. One that was away then is not awaited again. */
  private Set<String> hung = Set.of();

  Barrier(Reach reach, Exchange exchange) {
    this.reach = reach;
    this.exchange = exchange;
    backlog = reach.backlog();
    epoch = exchange.epoch();
    var _ = fixPast();
  }

  /** A member whose disk hangs is passed over. */
  boolean hasPassed() {
    if (!(fixPast() instanceof Echo.Past fixed)) {
      return false;
    }
    if (tickets == null && reach.hasRefetched(backlog) && exchange.hasEchoOf(fixed)) {
      tickets = reach.sources().stream().map(Partner::ticket).toList();
      hung = exchange.echo.lacking(fixed).collect(Collectors.toSet());
    }
    return tickets != null && tickets.stream().allMatch(this::isOver);
  }

  /** The members whose disks hang, once it has passed. */
  Stream<String> passedOver() {
    return past == null ? Stream.empty() : exchange.echo.lacking(past).filter(hung::contains);
  }

  /** The other members that have given all that they held, once it has passed. */
  List<String> givers() {
    return past == null ? List.of() : exchange.echo.givers(past);
  }

  /** The exchange hears of a view a moment after the clients do. */
  private Echo.@Nullable Past fixPast() {
    if (epoch != exchange.epoch()) {
      epoch = exchange.epoch();
      past = null;
      tickets = null;
    }
    if (past == null && reach.knowsView(backlog)) {
      past = exchange.echo.present();
    }
    return past;
  }

  private boolean isOver(Partner.Ticket ticket) {
    return ticket.isRedeemed() || !reach.sources().contains(ticket.partner());
  }
}

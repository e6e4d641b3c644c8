package harrow.protocol.api;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A request to send one message.
 *
 * @param token the caller's own number, returned in the outcome
 * @param client sends with the same client number and priority keep their order
 * @param holdMs how long it may be held; 0 refuses instead of holding
 * @param minMembers hold until the view is this large
 * @param countsVisitors whether others that are only passing count towards that
 * @param view the id of the only view that it may go out in, or empty for any
 * @param dateMs a time on this node's clock, which each member is told on its own (O17)
 * @param readers if not null, it is refused rather than go out in a view with anybody else
 * @param insists if its view ends before this member has delivered it, it goes again in the next,
 *     ahead of all that is held, though another side may have it. No full line refuses it (O5).
 */
public record Send(
    long token,
    long client,
    Payload payload,
    long holdMs,
    int minMembers,
    boolean countsVisitors,
    Priority priority,
    String view,
    OptionalLong dateMs,
    @Nullable Readers readers,
    boolean insists) {
  /** A send that any member may read. */
  public Send(
      long token,
      long client,
      Payload payload,
      long holdMs,
      int minMembers,
      Priority priority,
      String view,
      OptionalLong dateMs) {
    this(token, client, payload, holdMs, minMembers, true, priority, view, dateMs, null, false);
  }

  /** A send without a date. */
  public Send(
      long token,
      long client,
      Payload payload,
      long holdMs,
      int minMembers,
      Priority priority,
      String view) {
    this(token, client, payload, holdMs, minMembers, priority, view, OptionalLong.empty());
  }

  /** A send of normal priority, for any view. */
  public Send(long token, long client, Payload payload, long holdMs, int minMembers) {
    this(token, client, payload, holdMs, minMembers, Priority.NORMAL, "");
  }

  public Send carrying(Payload other, OptionalLong itsDateMs) {
    return new Send(
        token,
        client,
        other,
        holdMs,
        minMembers,
        countsVisitors,
        priority,
        view,
        itsDateMs,
        readers,
        insists);
  }

  public Send withHoldMs(long otherMs) {
    return new Send(
        token,
        client,
        payload,
        otherMs,
        minMembers,
        countsVisitors,
        priority,
        view,
        dateMs,
        readers,
        insists);
  }

  /** It keeps its order with that client's sends instead, and {@link #insists} on its place. */
  public Send inTurnOf(long other) {
    return new Send(
        token,
        other,
        payload,
        holdMs,
        minMembers,
        countsVisitors,
        priority,
        view,
        dateMs,
        readers,
        true);
  }

  /** If it is tied to a view, that is the one in which it was saved. */
  public Send onlyFor(Readers those) {
    String only = view.isEmpty() ? "" : those.view();
    return new Send(
        token,
        client,
        payload,
        holdMs,
        minMembers,
        countsVisitors,
        priority,
        only,
        dateMs,
        those,
        insists);
  }
}

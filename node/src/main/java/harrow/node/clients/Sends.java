package harrow.node.clients;

import harrow.node.clients.Chains.Chain;
import harrow.protocol.api.Event;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.store.Replica;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives every send exactly one outcome, and takes it to the client that asked. */
final class Sends {
  /** For the outcomes that all clients are owed together. Beyond it, sends are refused. */
  private static final long MAX_OWED_BYTES = 12 << 20;

  /** For the payloads of their open sends, whatever the groups. One client may have half. */
  static final long MAX_PAYLOAD_BYTES = 16 << 20;

  private record Open(
      Session session,
      String ref,
      long outcomeBytes,
      long payloadBytes,
      String id,
      @Nullable Chain chain) {}

  private final Map<Long, Open> open = new HashMap<>();
  private final Chains chains = new Chains();
  private final UnaryOperator<Event.Outcome> review;

  private long lastToken;
  private long owedBytes;
  private long payloadBytes;

  /** Every outcome passes through {@code review} on its way to the client. */
  Sends(UnaryOperator<Event.Outcome> review) {
    this.review = review;
  }

  /** An outcome is queued however full the client's buffer is, so only so many may be owed. */
  boolean hasRoomFor(Session session, Priority priority) {
    return Headroom.admits(priority, owedBytes, MAX_OWED_BYTES)
        && Headroom.admits(priority, session.owedBytes, session.allowanceBytes() / 2)
        && Headroom.admits(priority, payloadBytes, MAX_PAYLOAD_BYTES)
        && Headroom.admits(priority, session.payloadBytes, MAX_PAYLOAD_BYTES / 2);
  }

  Send open(Session session, Request.Send request) {
    long outcomeBytes = Weights.ofOutcome(request.group(), request.ref());
    Open send =
        new Open(
            session,
            request.ref(),
            outcomeBytes,
            request.payload().bytes().length,
            "",
            chains.open(session, request));
    open.put(++lastToken, send);
    count(send, 1);
    return new Send(
        lastToken,
        session.id,
        request.payload(),
        request.holdMs(),
        request.minMembers(),
        request.countsVisitors(),
        request.priority(),
        request.view(),
        request.dateMs(),
        null,
        false);
  }

  /** Its outcome is to bear the id under which it has been kept. */
  void identify(Send send, String id) {
    open.computeIfPresent(
        send.token(),
        (_, was) ->
            new Open(was.session, was.ref, was.outcomeBytes, was.payloadBytes, id, was.chain));
  }

  void refuse(String group, Send send, String reason) {
    fail(group, send, new Result.Refused(reason));
  }

  /** This node ends it, before the group has had it. That breaks its chain. */
  void fail(String group, Send send, Result result) {
    if (chainOf(send) instanceof Chain chain) {
      chain.onFailed(send.token());
    }
    close(new Event.Outcome(group, send.token(), result));
  }

  boolean isBehindAFailure(Send send) {
    return chainOf(send) instanceof Chain chain && chain.bars(send.token());
  }

  /** Gives the store that request's write, which it refuses if its chain has broken by then. */
  <T> Store.Ticket write(
      StoreJobs jobs,
      String group,
      Send send,
      Function<Replica, T> work,
      Consumer<Store.Answer<T>> done) {
    return chainOf(send) instanceof Chain chain
        ? chain.write(jobs, send.token(), work, done)
        : jobs.write(group, work, done);
  }

  private @Nullable Chain chainOf(Send send) {
    return chains.isEmpty() || !(open.get(send.token()) instanceof Open it) ? null : it.chain;
  }

  /** For a request that has been answered otherwise. */
  void forget(Send send) {
    if (open.remove(send.token()) instanceof Open answered) {
      count(answered, -1);
    }
  }

  void close(Event.Outcome outcome) {
    Open send = open.remove(outcome.token());
    if (send == null) {
      throw new IllegalStateException("a second outcome for one send: " + outcome);
    }
    count(send, -1);
    if (send.chain != null) {
      send.chain.onAnswered();
    }
    send.session.tell(
        new Notice.Outcome(outcome.group(), send.ref, review.apply(outcome).result(), send.id));
  }

  private void count(Open send, int sign) {
    owedBytes += sign * send.outcomeBytes;
    send.session.owedBytes += sign * send.outcomeBytes;
    payloadBytes += sign * send.payloadBytes;
    send.session.payloadBytes += sign * send.payloadBytes;
  }
}

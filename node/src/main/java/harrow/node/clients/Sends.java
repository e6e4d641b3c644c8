package harrow.node.clients;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import java.util.HashMap;
import java.util.Map;

/** Gives every send exactly one outcome, and takes it to the client that asked. */
final class Sends {
  /** For the outcomes that all clients are owed together. Beyond it, sends are refused. */
  private static final long MAX_OWED_BYTES = 12 << 20;

  private record Open(Session session, String ref, long weight) {}

  private final Map<Long, Open> open = new HashMap<>();

  private long lastToken;
  private long owedBytes;

  /** An outcome is queued however full the client's buffer is, so only so many may be owed. */
  boolean hasRoomFor(Session session) {
    return owedBytes < MAX_OWED_BYTES && session.owedBytes < session.allowanceBytes() / 2;
  }

  Send open(Session session, Request.Send request) {
    long weight = Weights.ofOutcome(request.group(), request.ref());
    open.put(++lastToken, new Open(session, request.ref(), weight));
    session.owedBytes += weight;
    owedBytes += weight;
    return new Send(
        lastToken, session.id, request.payload(), request.holdMs(), request.minMembers());
  }

  void refuse(String group, Send send, String reason) {
    close(new Event.Outcome(group, send.token(), new Result.Refused(reason)));
  }

  void close(Event.Outcome outcome) {
    Open send = open.remove(outcome.token());
    if (send == null) {
      throw new IllegalStateException("a second outcome for one send: " + outcome);
    }
    send.session.owedBytes -= send.weight;
    owedBytes -= send.weight;
    send.session.tell(new Notice.Outcome(outcome.group(), send.ref, outcome.result()));
  }
}

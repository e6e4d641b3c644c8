package harrow.node.clients;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import java.util.HashMap;
import java.util.Map;

/** Gives every send exactly one outcome, and takes it to the client that asked. */
final class Sends {
  private record Open(Session session, String ref) {}

  /** Bounded by the protocol's own queues and by {@link Parked}, which both refuse when full. */
  private final Map<Long, Open> open = new HashMap<>();

  private long lastToken;

  Send open(Session session, Request.Send request) {
    open.put(++lastToken, new Open(session, request.ref()));
    session.openSends++;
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
    send.session.openSends--;
    send.session.tell(new Notice.Outcome(outcome.group(), send.ref, outcome.result()));
  }
}

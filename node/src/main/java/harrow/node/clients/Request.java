package harrow.node.clients;

import harrow.protocol.api.Address;
import harrow.protocol.api.Payload;

/** What a client asks of its node. */
public sealed interface Request {
  record Join(String group) implements Request {}

  record Leave(String group) implements Request {}

  record Send(String group, String ref, Payload payload, long holdMs, int minMembers)
      implements Request {
    public static final long DEFAULT_HOLD_MS = 30_000;

    public Send(String group, String ref, Payload payload) {
      this(group, ref, payload, DEFAULT_HOLD_MS, 0);
    }
  }

  record Status() implements Request {}

  record Revoke(byte[] statement) implements Request {}

  record Probe(Address address) implements Request {}
}

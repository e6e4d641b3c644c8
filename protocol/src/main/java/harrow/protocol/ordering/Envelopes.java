package harrow.protocol.ordering;

import harrow.crypto.Credential;
import harrow.crypto.Identity;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.keytree.ViewKey;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Seals and opens one view's messages. If any member asks for it, each also bears its sender's
 * signature, and the first of each lane bears its credential (O7).
 */
final class Envelopes {
  private static final String LABEL = "harrow message";

  private final Identity identity;
  private final String group;
  private final ViewKey key;
  private final Roster roster;
  private final int me;
  private final boolean signed;
  private final long[] lastOpened;
  private final Set<Priority> introduced = EnumSet.noneOf(Priority.class);
  private final Map<Integer, Credential> credentials = new HashMap<>();

  Envelopes(Identity identity, String group, ViewKey key, Roster roster, int me) {
    this.identity = identity;
    this.group = group;
    this.key = key;
    this.roster = roster;
    this.me = me;
    boolean anyWants = false;
    for (Member member : roster.members()) {
      anyWants |= member.wantsSignatures();
    }
    signed = anyWants;
    lastOpened = new long[roster.size() * Entry.LANES_EACH];
  }

  boolean areSigned() {
    return signed;
  }

  Entry seal(Priority priority, Payload payload) {
    int lane = Entry.lane(me, priority);
    long counter = key.nextCounter(lane);
    Writer plain = new Writer(payload.bytes().length + 1).flag(payload.text());
    if (signed) {
      if (introduced.add(priority)) {
        plain.blob(identity.credential().encode());
      }
      plain.blob(identity.sign(LABEL, statement(lane, counter, payload)));
    }
    return new Entry(me, priority, counter, key.seal(lane, plain.raw(payload.bytes()).toBytes()));
  }

  /** It takes a counter, so that it is repeated and numbered as a message is (O2). */
  Entry marker() {
    return Entry.marker(me, key.skipCounter(Entry.lane(me, Priority.URGENT)));
  }

  /** Empty for a forgery or a repeat. Given one order, every member comes to the same verdict. */
  Optional<Payload> open(Entry entry) {
    int lane = entry.lane();
    if (lane >= lastOpened.length || entry.counter() <= lastOpened[lane]) {
      return Optional.empty();
    }
    Optional<byte[]> plain = key.open(lane, entry.counter(), entry.sealed());
    if (plain.isEmpty()) {
      return Optional.empty();
    }
    try {
      Payload payload = read(entry, new Reader(plain.get()));
      lastOpened[lane] = entry.counter();
      return Optional.of(payload);
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  private Payload read(Entry entry, Reader in) {
    boolean text = in.flag();
    if (signed && lastOpened[entry.lane()] == 0) {
      identity
          .authority()
          .check(in.blob())
          .filter(roster.get(entry.sender())::holds)
          .filter(credential -> credential.grants(group))
          .ifPresent(credential -> credentials.put(entry.sender(), credential));
    }
    byte[] signature = signed ? in.blob() : null;
    MalformedException.require(in.remaining() <= Payload.MAX_BYTES, "payload too long");
    Payload payload = new Payload(in.raw(in.remaining()), text);
    if (signature != null) {
      Credential credential = credentials.get(entry.sender());
      MalformedException.require(
          credential != null
              && credential.verify(
                  LABEL, statement(entry.lane(), entry.counter(), payload), signature),
          "not signed by its sender");
    }
    return payload;
  }

  private byte[] statement(int lane, long counter, Payload payload) {
    return new Writer(64 + payload.bytes().length)
        .raw(key.commitment())
        .number(lane)
        .number(counter)
        .flag(payload.text())
        .raw(payload.bytes())
        .toBytes();
  }
}

package harrow.node.clients;

import harrow.protocol.api.Event;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.store.Claimed;
import harrow.store.Stamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Has a client's next message of each priority name the claims that it has made since the last
 * (X9). Those for which a message has no room go with the one after it.
 */
final class NewClaims {
  private record Carried(Priority priority, List<Claim> claims) {}

  private final Map<StoreQueue.Lane, Set<Claim>> unnamed = new HashMap<>();

  /** By their sends' tokens, those that are on their way. */
  private final Map<Long, Carried> carried = new HashMap<>();

  private final Set<Claim> held = new LinkedHashSet<>();

  void add(Claim claim) {
    held.add(claim);
    for (Priority priority : Priority.values()) {
      await(claim, priority);
    }
  }

  private void await(Claim claim, Priority priority) {
    unnamed.computeIfAbsent(laneOf(claim, priority), _ -> new LinkedHashSet<>()).add(claim);
  }

  void remove(Claim claim) {
    held.remove(claim);
    for (Priority priority : Priority.values()) {
      forget(claim, priority);
    }
  }

  private void forget(Claim claim, Priority priority) {
    unnamed.computeIfPresent(
        laneOf(claim, priority), (_, all) -> all.remove(claim) && all.isEmpty() ? null : all);
  }

  /** Returns the send as it is to go out. */
  Send name(Send send) {
    if (unnamed.isEmpty()
        || !(unnamed.get(new StoreQueue.Lane(send.client(), send.priority()))
            instanceof Set<Claim> all)) {
      return send;
    }
    List<Claim> claims = new ArrayList<>();
    List<Claimed.Name> names = new ArrayList<>();
    int room = Claimed.roomBeside(send.payload());
    for (Claim claim : all) {
      if (claim.stamp instanceof Stamp stamp) {
        Claimed.Name name = new Claimed.Name(claim.name, stamp.timeUs());
        room -= name.bytes();
        if (room < 0) {
          break;
        }
        claims.add(claim);
        names.add(name);
      }
    }
    if (claims.isEmpty()) {
      return send;
    }
    claims.forEach(claim -> forget(claim, send.priority()));
    carried.put(send.token(), new Carried(send.priority(), claims));
    return send.carrying(new Claimed(names, send.payload()).toPayload(), send.dateMs());
  }

  /** Unless every member has had that message, the next names its claims again. */
  void onOutcome(Event.Outcome outcome) {
    if (!carried.isEmpty()
        && carried.remove(outcome.token()) instanceof Carried(Priority priority, List<Claim> claims)
        && !(outcome.result() instanceof Result.Stable)) {
      claims.stream().filter(held::contains).forEach(claim -> await(claim, priority));
    }
  }

  private static StoreQueue.Lane laneOf(Claim claim, Priority priority) {
    return new StoreQueue.Lane(claim.owner.id, priority);
  }
}

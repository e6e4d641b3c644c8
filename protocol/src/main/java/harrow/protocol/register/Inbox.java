package harrow.protocol.register;

import harrow.protocol.api.Counter;
import harrow.protocol.frame.RegisterFrame.Updates;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.RegisterQuota;
import harrow.protocol.station.Station;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Registrations from one neighbour that wait to be checked, mostly for want of a credential. */
final class Inbox {

  private final Station station;
  private final Registrar registrar;
  private final Register register;
  private final Link from;
  private final Map<String, Registration> waiting = new LinkedHashMap<>();
  private boolean overflowed;

  /** A view that is known to list the devices of all that wait. */
  private @Nullable Roster listedIn;

  Inbox(Station station, Registrar registrar, Register register, Link from) {
    this.station = station;
    this.registrar = registrar;
    this.register = register;
    this.from = from;
  }

  void addAll(List<byte[]> registrations) {
    int most = registrar.mostWaiting();
    listedIn = registrations.isEmpty() ? listedIn : null;
    for (byte[] encoded : registrations) {
      Registration registration = new Registration(encoded);
      if (waiting.size() < most) {
        waiting.put(registration.device(), registration);
      } else {
        overflowed = true;
      }
    }
  }

  /**
   * Offers the register what there is time for, and names each device that was news. Only those
   * whom that view lacks cannot wait (G6), and none before there is a view.
   */
  void drain(Roster view, Consumer<String> taken) {
    RegisterQuota quota = station.registrations;
    boolean anyIsUrgent = view.size() > 0 && mayConcernAbsent(view);
    for (Iterator<Registration> each = waiting.values().iterator();
        each.hasNext() && quota.allows(anyIsUrgent); ) {
      Registration next = each.next();
      if (!quota.allows(false) && register.isListed(next.credential(), view)) {
        continue;
      }
      switch (register.offer(next)) {
        case KNOWN -> each.remove();
        case TOO_SOON -> {}
        case LACKS_CREDENTIAL -> {
          if (!registrar.exchange.isOnItsWay(next.proof())) {
            registrar.exchange.fetch(next.proof(), from);
          }
        }
        case FORGED -> {
          // An honest neighbour passes on only what it has checked, so the rest is worthless.
          station.counters.count(Counter.FRAMES_REJECTED);
          waiting.clear();
          return;
        }
        case NEW -> {
          each.remove();
          taken.accept(next.device());
          quota.spend();
        }
      }
    }
  }

  /** Offers the register one frame's worth, and asks for nothing. */
  void salvage() {
    waiting.values().stream().limit(Updates.MOST).forEach(register::offer);
  }

  /** Whether something may still be learned here of a device that is not in that view. */
  boolean mayConcernAbsent(Roster roster) {
    if (!waiting.isEmpty()
        && !roster.equals(listedIn)
        && waiting.values().stream()
            .allMatch(each -> register.isListed(each.credential(), roster))) {
      listedIn = roster;
    }
    return overflowed || !(waiting.isEmpty() || roster.equals(listedIn));
  }

  boolean isEmpty() {
    return waiting.isEmpty() && !overflowed;
  }

  /** Whether it has dropped some, and now has room for them. It says so once. */
  boolean takeOverflow() {
    boolean due = overflowed && waiting.isEmpty();
    overflowed &= !due;
    return due;
  }
}

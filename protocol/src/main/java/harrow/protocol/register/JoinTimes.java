package harrow.protocol.register;

import harrow.crypto.Credential;
import harrow.protocol.api.Seniority;
import harrow.protocol.api.Seniority.Join;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.CredentialName;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Notes when this node learned of each join that one register holds (G15). */
final class JoinTimes {
  private final Station station;
  private final Map<String, Join> others = new HashMap<>();
  private final Map<String, CredentialName> credentials = new HashMap<>();
  private final Map<String, byte[]> records = new LinkedHashMap<>();
  private long ownUs = Seniority.NOT_YET;
  private Roster firstView = Roster.EMPTY;
  private BitSet companions = new BitSet();
  private long version;

  JoinTimes(Station station) {
    this.station = station;
  }

  /** It must come after the register has been restored, which dates every join from now. */
  void restore(byte[] record, Predicate<String> belongs, Uptimes earlier) {
    Reader in = new Reader(record);
    String device = in.text();
    long boot = in.id();
    boolean isOfThisBoot = boot == station.boot.id() && station.boot.id() != 0;
    Join saved =
        new Join(in.upTo(Integer.MAX_VALUE), in.upTo(Member.MAX_SERIAL), in.id(), in.flag());
    if (isSelf(device)) {
      boolean hasBegun = belongs.test(device) && saved.knownUs() != Seniority.NOT_YET;
      setOwn(!hasBegun ? Seniority.NOT_YET : isOfThisBoot ? saved.knownUs() : Seniority.LONG_AGO);
    } else if (others.get(device) instanceof Join held
        && held.generation() == saved.generation()
        && held.serial() == saved.serial()) {
      long knownUs =
          isOfThisBoot ? saved.knownUs() : uptimeUs() - earlier.sinceUs(boot, saved.knownUs());
      put(device, new Join(held.generation(), held.serial(), knownUs, saved.sawItArrive()));
      if (isOfThisBoot) {
        // The disk would take an equal array for a new record.
        records.put(device, record);
      }
    }
  }

  /** That is now the latest word that the device belongs, or null if it does not. */
  void onChanged(String device, @Nullable Sighting join) {
    if (isSelf(device)) {
      // A leave may be one that this disk had lost, so only the device's own wish ends its time.
      if (!records.containsKey(device)) {
        setOwn(ownUs);
      }
    } else if (join == null) {
      others.remove(device);
      credentials.remove(device);
      records.remove(device);
    } else {
      int generation = join.credential().generation();
      Join held = others.get(device);
      Join next =
          held != null
                  && (held.generation() == generation
                      || isSameDevice(credentials.get(device), join.credential()))
                  && Serials.showNoLeave(held.serial(), join.serial())
              ? new Join(generation, join.serial(), held.knownUs(), held.sawItArrive())
              : new Join(generation, join.serial(), uptimeUs(), false);
      credentials.put(device, join.credential());
      if (!next.equals(held)) {
        put(device, next);
      }
    }
  }

  /** The disk holds this device's join. An earlier build has left no record of its time. */
  void presumeOld() {
    setOwn(Seniority.LONG_AGO);
  }

  /** A peer has known for so long that this device belongs, and its disk had lost that (G18). */
  void onForgotten(long knownMs) {
    long sinceUs = uptimeUs() - Math.min(knownMs, Long.MAX_VALUE / 2 / Agenda.MS) * Agenda.MS;
    if (sinceUs < ownUs) {
      setOwn(sinceUs);
      firstView = Roster.EMPTY;
      companions.clear();
    }
  }

  void onResigned() {
    setOwn(Seniority.NOT_YET);
  }

  /** The joiners are those that come from no other view (V24). */
  void onInstalled(Roster view, List<Member> joiners, boolean belongs) {
    if (ownUs == Seniority.NOT_YET && belongs) {
      setOwn(uptimeUs());
      firstView = view;
      companions = view.everyone();
    }
    companions.and(firstView.placesOf(view.members()));
    if (companions.cardinality() <= 1) {
      firstView = Roster.EMPTY;
      companions.clear();
    }
    for (Member joiner : joiners) {
      if (others.get(joiner.name()) instanceof Join held && !held.sawItArrive()) {
        put(joiner.name(), new Join(held.generation(), held.serial(), held.knownUs(), true));
      }
    }
  }

  private void setOwn(long sinceUs) {
    ownUs = sinceUs;
    version++;
    save(station.identity.name(), new Join(0, 0, sinceUs, false));
  }

  private void put(String device, Join join) {
    others.put(device, join);
    version++;
    if (station.boot.id() != 0) {
      save(device, join);
    }
  }

  private void save(String device, Join join) {
    Writer out = new Writer(48).text(device).id(station.boot.id());
    out.number(join.generation()).number(join.serial()).id(join.knownUs());
    records.put(device, out.flag(join.sawItArrive()).toBytes());
  }

  private boolean isSameDevice(@Nullable CredentialName earlier, CredentialName later) {
    return earlier != null
        && station.credentials.find(later) instanceof Credential next
        && (next.follows(earlier.generation())
            || (station.credentials.find(earlier) instanceof Credential last
                && next.hasKeysOf(last)));
  }

  private boolean isSelf(String device) {
    return device.equals(station.identity.name());
  }

  private long uptimeUs() {
    return station.boot.startedUs() + station.nowUs();
  }

  /** For how long this node has known that another device belongs, or 0 if it does not. */
  long ageUs(String device) {
    return others.get(device) instanceof Join join ? Math.max(0, uptimeUs() - join.knownUs()) : 0;
  }

  Seniority read() {
    return new Seniority(
        Map.copyOf(others),
        ownUs,
        firstView.select(companions).stream().map(Member::name).collect(Collectors.toSet()));
  }

  List<byte[]> records() {
    return List.copyOf(records.values());
  }

  /** Grows with every change that the register's own version or a new view would not show. */
  long version() {
    return version;
  }
}

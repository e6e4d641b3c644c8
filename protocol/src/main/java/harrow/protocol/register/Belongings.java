package harrow.protocol.register;

import harrow.crypto.Credential;
import harrow.protocol.api.Belonging;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Station;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells the store who belongs to a group. It does no work until it is asked. */
public final class Belongings {
  private final Station station;
  private final Registrar registrar;
  private final String group;
  private @Nullable Register register;
  private Belonging latest = Belonging.UNKNOWN;
  private long viewSeen;
  private long versionSeen = -1;
  private long arrivalsSeen;
  private boolean lacksCredentials;

  public Belongings(Station station, Registrar registrar, String group) {
    this.station = station;
    this.registrar = registrar;
    this.group = group;
  }

  /** It is the same object until something has changed. */
  public Belonging in(long view, List<Member> members) {
    if (register == null) {
      register = registrar.open(group).register;
    }
    long version =
        register.version() + register.joinTimes.version() + registrar.otherVersions.version();
    if (view != viewSeen
        || version != versionSeen
        || (lacksCredentials && station.credentials.arrivals() != arrivalsSeen)) {
      viewSeen = view;
      versionSeen = version;
      arrivalsSeen = station.credentials.arrivals();
      latest = read(register, members);
      lacksCredentials =
          latest.present().values().stream().anyMatch(each -> each.credential() == null);
    }
    return latest;
  }

  private Belonging read(Register from, List<Member> members) {
    Map<String, Integer> generations = new HashMap<>();
    from.sightings().stream()
        .filter(Sighting::isJoin)
        .forEach(
            each -> generations.put(each.credential().device(), each.credential().generation()));
    Map<String, Integer> sighted = Map.copyOf(generations);
    from.registrations().stream()
        .filter(Registration::isJoin)
        .forEach(each -> generations.put(each.device(), each.credential().generation()));
    // A name's next device is seen before its registration comes, and the last may be revoked by
    // then.
    from.sightings().stream()
        .filter(each -> each.isJoin() && station.credentials.find(each.credential()) != null)
        .map(Sighting::credential)
        .forEach(seen -> generations.merge(seen.device(), seen.generation(), Math::max));
    generations.keySet().removeIf(device -> !from.belongs(device));
    registrar
        .otherVersions
        .unknownTo(from)
        .forEach(each -> generations.put(each.name(), each.generation()));
    SequencedMap<String, Belonging.Present> present = new LinkedHashMap<>();
    for (Member member : members) {
      Registration registered = from.find(member.name());
      present.put(
          member.name(), presenceOf(member, registered, sighted.getOrDefault(member.name(), -1)));
      // The register notes only a few members whose credentials it lacks.
      if (Registration.isJoin(member.serial()) && registered == null) {
        generations.putIfAbsent(member.name(), member.generation());
      }
    }
    Set<String> left =
        from.registrations().stream()
            .map(Registration::device)
            .filter(device -> !generations.containsKey(device))
            .collect(Collectors.toSet());
    return new Belonging(generations, left, present, from.joinTimes.read());
  }

  /** H2: a member counts as the latest credential of its key that the register has. */
  private Belonging.Present presenceOf(
      Member member, @Nullable Registration registered, int sighted) {
    Credential held = station.credentials.find(member.credential());
    int generation = member.generation();
    if (held != null && registered != null && isOfSameDevice(registered, held)) {
      generation = registered.credential().generation();
    }
    if (held != null && sighted > generation && station.credentials.hasGeneration(held, sighted)) {
      generation = sighted;
    }
    return new Belonging.Present(generation, member.contact().site(), held);
  }

  /** A node lacks a registration's credential only if it signed that itself, in an earlier run. */
  private boolean isOfSameDevice(Registration later, Credential earlier) {
    return station.credentials.find(later.credential()) instanceof Credential held
        ? held.isLaterOfSameDevice(earlier)
        : earlier.name().equals(station.identity.name())
            && later.credential().generation() > earlier.generation();
  }
}

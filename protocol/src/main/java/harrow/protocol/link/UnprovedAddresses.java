package harrow.protocol.link;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.api.Status;
import harrow.protocol.api.Status.Reach;
import harrow.protocol.session.ClearDial;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Addresses that were dialled or refused and have proved no name. All of it can be forged. */
final class UnprovedAddresses {
  /** Overflow drops the oldest. */
  private static final int MAX_STRANGERS = 64;

  /** A refusal stops counting when a later dial has gone unanswered for this long. */
  private static final long ANSWER_US = 2 * SECOND;

  /** It also does when it has not been repeated for several of a dialler's longest pauses. */
  private static final long MEMORY_US = 120 * SECOND;

  /** An address that nothing has dialled or refused for this long is no longer listed. */
  private static final long LAPSE_US = 5 * MEMORY_US;

  private record Heard(Reach reach, long untilUs, long notedUs, ClearDial dial) {}

  private final LinkedHashMap<Address, Heard> byAddress = new LinkedHashMap<>();

  void dialled(long nowUs, Address address) {
    Heard last =
        byAddress.getOrDefault(address, new Heard(Reach.NO_ANSWER, NEVER, nowUs, ClearDial.NONE));
    note(
        address,
        new Heard(last.reach, Math.min(last.untilUs, nowUs + ANSWER_US), nowUs, last.dial));
  }

  void refused(long nowUs, Address address, Reach why) {
    if (why == Reach.ONE_WAY && refusesUs(nowUs, address)) {
      // It does hear us. It repeats its own dial because it will not take our answer.
      return;
    }
    ClearDial dial = byAddress.get(address) instanceof Heard last ? last.dial : ClearDial.NONE;
    note(address, new Heard(why, nowUs + MEMORY_US, nowUs, dial));
  }

  private boolean refusesUs(long nowUs, Address address) {
    return byAddress.get(address) instanceof Heard last
        && nowUs < last.untilUs
        && (last.reach == Reach.REFUSES_US || last.reach == Reach.NAME_TAKEN);
  }

  void shown(Address address, ClearDial dial) {
    byAddress.computeIfPresent(
        address, (_, last) -> new Heard(last.reach, last.untilUs, last.notedUs, dial));
  }

  Map<Address, ClearDial> ofOtherVersions(long nowUs) {
    Map<Address, ClearDial> found = new LinkedHashMap<>();
    byAddress.forEach((address, heard) -> {
      if (heard.reach == Reach.OTHER_VERSION && nowUs < heard.untilUs) {
        found.put(address, heard.dial);
      }
    });
    return found;
  }

  boolean has(Address address) {
    return byAddress.containsKey(address);
  }

  void remove(Address address) {
    byAddress.remove(address);
  }

  /**
   * Adds them to the named peers. A revocation or a namesake that parts a named one from us is said
   * of it.
   */
  List<Status.Peer> beside(List<Status.Peer> named, long nowUs) {
    List<Status.Peer> peers = new ArrayList<>(named);
    for (Status.Peer stranger : status(nowUs)) {
      int at = 0;
      while (at < named.size() && !explains(stranger, named.get(at))) {
        at++;
      }
      if (at == named.size()) {
        peers.add(stranger);
      } else {
        Status.Peer peer = named.get(at);
        peers.set(
            at,
            new Status.Peer(
                peer.name(), peer.site(), peer.address(), stranger.reach(), 0, 0, peer.grants()));
      }
    }
    return peers;
  }

  private static boolean explains(Status.Peer stranger, Status.Peer named) {
    return stranger.address().equals(named.address())
        && (stranger.reach() == Reach.NAME_IN_USE
            || stranger.reach() == Reach.NAME_TAKEN
            || stranger.reach() == Reach.SECOND_KEY
            || stranger.reach()
                == (named.reach() == Reach.REVOKED ? Reach.REVOKED : Reach.REFUSES_US));
  }

  private List<Status.Peer> status(long nowUs) {
    byAddress.values().removeIf(heard -> nowUs - heard.notedUs > LAPSE_US);
    return byAddress.entrySet().stream()
        .map(each -> {
          Reach reach = nowUs < each.getValue().untilUs ? each.getValue().reach : Reach.NO_ANSWER;
          return new Status.Peer("", "", each.getKey(), reach, 0, 0, List.of());
        })
        .toList();
  }

  private void note(Address address, Heard heard) {
    byAddress.put(address, heard);
    if (byAddress.size() > MAX_STRANGERS) {
      byAddress.pollFirstEntry();
    }
  }
}

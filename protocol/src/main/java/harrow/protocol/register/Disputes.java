package harrow.protocol.register;

import harrow.crypto.Credential;
import harrow.protocol.frame.DeviceFrame.Challenge;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Settles sightings that contradict a signed leave (G9). Either the device has joined again and its
 * registration has yet to come, or a member has listed it falsely. Only the device knows which.
 */
final class Disputes {
  /** A device that is switched off costs each member a dial this often. */
  private static final long LONGEST_GAP_US = 64 * Promised.HEAL_US;

  private static final class Dispute {
    /** It is drawn after the last view that listed the device, so an answer is later than that. */
    long nonce;

    /** A true registration mostly comes within the first. */
    long gapUs = Promised.HEAL_US;

    long sinceUs;

    Dispute(long nowUs) {
      sinceUs = nowUs;
    }
  }

  private final Station station;
  private final Links links;
  private final Register register;

  /** Each has a registration, which bounds their number. */
  private final Map<String, Dispute> byDevice = new LinkedHashMap<>();

  Disputes(Station station, Links links, Register register) {
    this.station = station;
    this.links = links;
    this.register = register;
  }

  void onListed(Roster roster) {
    byDevice.keySet().removeIf(device -> roster.indexOf(device) >= 0);
  }

  void onMissing(List<String> devices) {
    for (String device : devices) {
      if (isDisputed(device)) {
        byDevice.computeIfAbsent(device, _ -> new Dispute(station.nowUs()));
      }
    }
  }

  private boolean isDisputed(String device) {
    return register.find(device) instanceof Registration held
        && !held.isJoin()
        && register.belongs(device);
  }

  void poll() {
    if (byDevice.isEmpty()) {
      return;
    }
    byDevice.keySet().removeIf(device -> !isDisputed(device));
    byDevice.forEach((device, dispute) -> {
      if (station.agenda.due(dispute.sinceUs + dispute.gapUs)) {
        dispute.sinceUs = station.nowUs();
        dispute.gapUs = Math.min(2 * dispute.gapUs, LONGEST_GAP_US);
        station.agenda.wakeAt(dispute.sinceUs + dispute.gapUs);
        if (register.find(device) instanceof Registration leave
            && links.hasRoomFor(leave.contact())) {
          challenge(links.to(leave.contact()));
        }
      }
    });
  }

  /** Asks that peer whether it has left, if that is in dispute. */
  void challenge(Link device) {
    if (byDevice.get(device.name()) instanceof Dispute dispute && !device.isFlooded()) {
      dispute.nonce = dispute.nonce == 0 ? station.entropy.nextLong() | 1 : dispute.nonce;
      new Challenge(register.group, dispute.nonce).sendTo(device);
    }
  }

  void onStillGone(Link device, long nonce) {
    if (byDevice.get(device.name()) instanceof Dispute dispute
        && device.mayJoin(register.group)
        && nonce != 0
        && nonce == dispute.nonce
        && device.credential() instanceof Credential proved) {
      register.disown(proved);
    }
  }
}

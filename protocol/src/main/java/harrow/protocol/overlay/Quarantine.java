package harrow.protocol.overlay;

import harrow.crypto.Credential;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Link;
import harrow.protocol.link.Vetting;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes no key with a neighbour that the view does not list until the node has vetted it (R7). A
 * key crosses an edge only by a call and its answer, so only those wait. The tree is built
 * meanwhile, and all its new edges are vetted side by side.
 */
public final class Quarantine {
  /** Answers come to the node and not to the group, which therefore looks this often. */
  private static final long LOOK_US = Promised.FADE_US / 20;

  /** Vetting is over by then on a local network, unless a peer is silent. */
  private static final long LONGEST_HOLD_US = Promised.SPLIT_US / 4;

  private static final class Wait {
    final long sinceUs;

    /** Its latest call or answer. A member is in one attempt at a time (V2). */
    @Nullable RollCallFrame held;

    long heldUs;
    long weight;

    Wait(long sinceUs) {
      this.sinceUs = sinceUs;
    }

    void drop() {
      held = null;
      weight = 0;
    }
  }

  private final Station station;
  private final Agenda agenda;
  private final Tree tree;
  private final Vetting vetting;
  private final ToIntFunction<String> missedWith;
  private final Map<Link, Wait> waits = new LinkedHashMap<>();
  private final Map<Link, Long> admittedUs = new HashMap<>();
  private Roster roster = Roster.EMPTY;

  /** The function says how many the group misses if that device is among them, and else 0. */
  public Quarantine(Station station, Tree tree, Vetting vetting, ToIntFunction<String> missedWith) {
    this.station = station;
    agenda = station.agenda;
    this.tree = tree;
    this.vetting = vetting;
    this.missedWith = missedWith;
  }

  /** The roster is empty when the member leaves. */
  public void onDecided(Roster next) {
    Roster former = roster;
    vetting.onViewEnded(former, next, device -> lists(former, device));
    roster = next;
    admittedUs.keySet().removeIf(device -> lists(next, device));
  }

  /** Whether a key may be made with that neighbour now. If not, the node begins to vet it. */
  public boolean admits(Link device) {
    if ((lists(roster, device) || wasJustAdmitted(device)) && !vetting.hasSlept()) {
      return true;
    }
    Wait wait = waits.getOrDefault(device, new Wait(agenda.nowUs()));
    int pairs = Math.max(1, roster.size()) * missedWith.applyAsInt(device.name());
    var merge = new Vetting.Merge(pairs, Math.max(device.minRttUs(), tree.spanUs()));
    if (vetting.clears(device, wait.sinceUs, merge)) {
      admittedUs.put(device, agenda.nowUs());
      return true;
    }
    waits.put(device, wait);
    agenda.wakeAt(agenda.nowUs() + LOOK_US);
    return false;
  }

  /** A device that has been called is not vetted again for its answer, if it has kept in touch. */
  private boolean wasJustAdmitted(Link device) {
    return admittedUs.get(device) instanceof Long atUs
        && agenda.nowUs() - atUs < Promised.SPLIT_US
        && device.isLively()
        && device.inTouchSinceUs() <= atUs;
  }

  /** A revocation that spares the listed credential spares every later one, but no earlier. */
  private static boolean lists(Roster roster, Link device) {
    int place = roster.indexOf(device.name());
    return place >= 0
        && !(device.credential() instanceof Credential proved
            && proved.generation() < roster.get(place).generation());
  }

  /** Hands the frame on, unless it would make a key with an unvetted device. */
  public void receive(Link from, Frame.ForGroup frame, BiConsumer<Link, Frame.ForGroup> deliver) {
    if (!(frame instanceof RollCallFrame step
        && (step instanceof Call || step instanceof Answer))) {
      deliver.accept(from, frame);
    } else if (!isNeighbour(from) || admits(from) || !(waits.get(from) instanceof Wait wait)) {
      // A roll call itself declines whoever is no neighbour.
      waits.remove(from);
      deliver.accept(from, frame);
    } else if (!hold(wait, step)) {
      decline(from, step);
      deliver.accept(from, new Decline(step.group(), step.attempt()));
    }
  }

  /** Overflow of the ration leaves that branch for the next call. */
  private boolean hold(Wait wait, RollCallFrame step) {
    wait.drop();
    if (step instanceof Answer answer) {
      long weight = Codec.encode(answer).length;
      for (Party party : answer.parties()) {
        weight += Member.weightOf(party.members().added());
      }
      if (!station.rosters.grants(weight, heldWeight() + weight)) {
        return false;
      }
      wait.weight = weight;
    }
    wait.held = step;
    wait.heldUs = agenda.nowUs();
    return true;
  }

  /** A joiner loses nothing by waiting for the next call, so no call waits for its vetting. */
  public boolean leavesOut(Channel link) {
    return tree.child(link) instanceof Tree.Child child
        && child.report instanceof Report report
        && report.view() == 0
        && !admits(child.link);
  }

  /** O9: of the answers that are held. */
  public long heldWeight() {
    return waits.isEmpty() ? 0 : waits.values().stream().mapToLong(wait -> wait.weight).sum();
  }

  public void onReset(Link link) {
    admittedUs.remove(link);
    if (waits.get(link) instanceof Wait wait) {
      wait.drop();
    }
  }

  /** Hands on the frames of those that have been vetted, as if they had only been slow to come. */
  public void poll(BiConsumer<Link, Frame.ForGroup> deliver) {
    admittedUs.keySet().removeIf(device -> !wasJustAdmitted(device));
    for (Link device : List.copyOf(waits.keySet())) {
      boolean stays = isNeighbour(device) && !device.isRevoked();
      if ((!stays || admits(device))
          && waits.remove(device) instanceof Wait wait
          && wait.held instanceof RollCallFrame held) {
        if (stays) {
          deliver.accept(device, held);
        } else {
          decline(device, held);
        }
      } else if (waits.get(device) instanceof Wait wait
          && wait.held instanceof Call call
          && holdsUpOthers(call, wait)) {
        wait.drop();
        decline(device, call);
      }
    }
  }

  /** A joiner loses nothing by the next call, and this one's members have no key until it ends. */
  private boolean holdsUpOthers(Call call, Wait wait) {
    return roster.size() == 0
        && (call.cause() == Cause.LEAVE || call.cause() == Cause.LOSS)
        && agenda.due(wait.heldUs + LONGEST_HOLD_US);
  }

  private boolean isNeighbour(Link device) {
    return tree.edge(device) != null || tree.child(device) != null;
  }

  private static void decline(Link from, RollCallFrame frame) {
    new Decline(frame.group(), frame.attempt()).sendTo(from);
  }
}

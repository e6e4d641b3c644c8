package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RegisterFrame;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Vetting;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Keeps a device that the view does not list out of the tree until the node has vetted it (R7).
 * Both go on in their own views meanwhile, so nobody else waits.
 */
public final class Quarantine {
  /** Answers come to the node and not to the group, which therefore looks this often. */
  private static final long LOOK_US = Promised.FADE_US / 20;

  /** A child says little until it is led. Overflow resets the link. */
  private static final int MAX_HELD_FRAMES = 32;

  private static final class Wait {
    final long sinceUs;

    /** The latest greeting, and an attachment with all that has followed it. */
    final List<Frame.ForGroup> held = new ArrayList<>();

    /** What this member last wanted to do about the device. */
    Runnable step = () -> {};

    Wait(long sinceUs) {
      this.sinceUs = sinceUs;
    }

    /**
     * A greeting holds nothing else back. Its sender may be in the tree already, and a report that
     * came after the acknowledgements that follow it would void them.
     */
    boolean isAttaching() {
      return held.stream().anyMatch(TreeFrame.Attach.class::isInstance);
    }
  }

  private final Agenda agenda;
  private final Vetting vetting;
  private final Predicate<String> isLost;
  private final Map<Link, Wait> waits = new LinkedHashMap<>();
  private Roster roster = Roster.EMPTY;

  /** Whoever turns up just after a view has left it out was on this side all along. */
  private Roster former = Roster.EMPTY;

  private long installedUs = LONG_AGO;
  private long clearedUs = LONG_AGO;

  public Quarantine(Agenda agenda, Vetting vetting, Predicate<String> isLost) {
    this.isLost = isLost;
    this.agenda = agenda;
    this.vetting = vetting;
  }

  void onInstalled(Roster next) {
    former = vetting.hasSlept() ? Roster.EMPTY : roster;
    roster = next;
    installedUs = agenda.nowUs();
  }

  /** Whether the tree may deal with that device now. If not, the node begins to vet it. */
  boolean admits(Link device) {
    boolean listed = roster.indexOf(device.name()) >= 0 || former.indexOf(device.name()) >= 0;
    if (listed && !vetting.hasSlept()) {
      return true;
    }
    Wait wait = waits.getOrDefault(device, new Wait(agenda.nowUs()));
    if (vetting.clears(device, wait.sinceUs, isLost.test(device.name()))) {
      clearedUs = agenda.nowUs();
      return true;
    }
    waits.put(device, wait);
    agenda.wakeAt(agenda.nowUs() + LOOK_US);
    return false;
  }

  /** Takes that step as soon as the device is admitted, unless a later one has replaced it. */
  void whenAdmitted(Link device, Runnable step) {
    if (admits(device)) {
      step.run();
    } else if (waits.get(device) instanceof Wait wait) {
      wait.step = step;
    }
  }

  /**
   * Keeps back the frames by which a device would enter the tree, and says if it did.
   *
   * @param rekeying whether a roll call is under way, whose members may be a view ahead of this one
   */
  public boolean holdsBack(Link from, Frame.ForGroup frame, boolean rekeying) {
    // The rest of a tree that has just been let in moves about in ours (T15).
    boolean merging = rekeying || agenda.nowUs() - clearedUs < Promised.SPLIT_US;
    boolean enters =
        frame instanceof TreeFrame.Hello || (frame instanceof TreeFrame.Attach && !merging);
    boolean waitsNow = enters && !admits(from);
    if ((frame instanceof TreeFrame || frame instanceof RegisterFrame)
        && waits.get(from) instanceof Wait wait
        && (waitsNow || wait.isAttaching())) {
      if (frame instanceof TreeFrame.Hello) {
        wait.held.removeIf(TreeFrame.Hello.class::isInstance);
      }
      wait.held.add(frame);
      if (wait.held.size() > MAX_HELD_FRAMES) {
        from.abandon();
      }
      return true;
    }
    return false;
  }

  public void onReset(Link link) {
    if (waits.get(link) instanceof Wait wait) {
      wait.held.clear();
    }
  }

  /** Lets in those that have been vetted, as if their frames had only been slow to come. */
  public void poll(BiConsumer<Link, Frame.ForGroup> deliver) {
    former = agenda.nowUs() - installedUs < Promised.SPLIT_US ? former : Roster.EMPTY;
    for (Link device : List.copyOf(waits.keySet())) {
      if (device.isRevoked() || isGone(device)) {
        waits.remove(device);
      } else if (admits(device) && waits.remove(device) instanceof Wait wait) {
        wait.step.run();
        wait.held.forEach(frame -> deliver.accept(device, frame));
      }
    }
  }

  private boolean isGone(Link device) {
    return waits.get(device) instanceof Wait wait
        && !device.isLively()
        && agenda.nowUs() - wait.sinceUs > Promised.HEAL_US;
  }
}

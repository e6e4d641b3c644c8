package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LoadFrame.Full;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Overlay;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps newcomers waiting while a tree holds more members than a view can list (T14). A roll call
 * would end the view, and then leave out whichever branch answered last.
 */
final class MemberCap {
  private static final long LOG_GAP_US = 600 * SECOND;

  private final Station station;
  private final String group;
  private final Overlay overlay;
  private final Views views;
  private final Probation probation;
  private long loggedUs = LONG_AGO;

  MemberCap(Station station, String group, Overlay overlay, Views views, Probation probation) {
    this.station = station;
    this.group = group;
    this.overlay = overlay;
    this.views = views;
    this.probation = probation;
  }

  /** The root is about to call. Returns whether newcomers have been turned away instead. */
  boolean refuses(Report summary) {
    boolean over = summary.size() > station.maxMembers && summary.need() != Need.NONE;
    if (over) {
      turnNewcomersAway(_ -> true);
    }
    return over;
  }

  /**
   * Newcomers may come after the root has counted. Returns whether they have crowded a branch out
   * of that attempt and been turned away, so that the root should call again.
   */
  boolean makesRoomIn(@Nullable RollCall attempt) {
    if (attempt == null || !attempt.hasOverflowed()) {
      return false;
    }
    Roster roster = views.current() instanceof View view ? view.roster() : Roster.EMPTY;
    long taken =
        attempt.answerers().stream().filter(each -> roster.indexOf(each.name()) < 0).count();
    boolean takenFit = roster.size() + taken <= station.maxMembers;
    turnNewcomersAway(child -> !takenFit || attempt.sizeBelow(child) == 0);
    return true;
  }

  /** Tells one that wants to join a full view why it has to wait. */
  void onFrame(Link from, Frame.ForGroup frame) {
    if ((frame instanceof TreeFrame.Hello || frame instanceof TreeFrame.Attach)
        && probation.hasNoRoomFor(from)) {
      new Full(group).sendTo(from);
      log();
    }
  }

  void onFull(Link from) {
    boolean parent = overlay.tree.isParent(from);
    if (isListed(from)) {
      if (parent) {
        turnNewcomersAway(_ -> true);
      }
      return;
    }
    log();
    if (parent && views.current() == null) {
      turnNewcomersAway(_ -> true);
    } else if (parent) {
      // So long as this view hangs from another, nobody can call its roll.
      probation.postpone(from);
      overlay.letGo(from);
    }
  }

  private void turnNewcomersAway(Predicate<Link> branches) {
    for (Tree.Child child : overlay.tree.children()) {
      if (!branches.test(child.link)) {
        continue;
      }
      if (isListed(child.link)) {
        new Full(group).sendTo(child.link);
      } else if (!probation.keepsWaiting(child.link)) {
        probation.postpone(child.link);
        new Full(group).sendTo(child.link);
        log();
      }
    }
  }

  private boolean isListed(Link link) {
    return views.current() instanceof View view && view.roster().indexOf(link.name()) >= 0;
  }

  private void log() {
    if (station.nowUs() - loggedUs > LOG_GAP_US) {
      loggedUs = station.nowUs();
      station.effects.groupFull(group);
    }
  }
}

package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Pace;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.BitSet;

/**
 * Stops the sealing in a view that its root should have ended, and has not (V27). News of a verdict
 * reaches other branches only by the root's call, so a root that keeps quiet would keep a departed
 * member's key in use.
 */
final class Appeal {
  /** An honest root ends a view that is stuck after half of this (O16). */
  private static final long OVERDUE_US = 2 * Promised.SPLIT_US;

  /** T8's twenty tries a second, since each may need a handshake. */
  private static final long GAP_US = 50 * MS;

  private final Agenda agenda;
  private final Links links;
  private final String group;
  private final Tree tree;
  private final Views views;

  /** The neighbours that were given up here, and have not since been proved to be there. */
  private final BitSet lost = new BitSet();

  private long viewId;
  private long verdictUs = NEVER;
  private long stuckUs = NEVER;
  private boolean holds;

  /** The place of the next member to be told, and when. */
  private int next;

  private long nextUs;

  Appeal(Agenda agenda, Links links, String group, Tree tree, Views views) {
    this.agenda = agenda;
    this.links = links;
    this.group = group;
    this.tree = tree;
    this.views = views;
  }

  /** It must hear of that before the edge is cut. */
  void onReset(Link link) {
    if (views.open() instanceof View view
        && view.lists(link)
        && (tree.isParent(link) || tree.child(link) != null)) {
      follow(view);
      lost.set(view.placeOf(link));
      verdictUs = Math.min(verdictUs, agenda.nowUs());
    }
  }

  void poll(View view) {
    follow(view);
    // Asking seeks the proof, and the view is stuck if that never comes.
    if (agenda.due(verdictUs + Promised.SPLIT_US) && view.hold().admitsSend()) {
      forgetVerdicts();
    }
    boolean isStuck = view.pace(tree.neighbours()) == Pace.STUCK;
    stuckUs = isStuck ? Math.min(stuckUs, agenda.nowUs()) : NEVER;
    boolean isOverdue = agenda.due(stuckUs + OVERDUE_US);
    if (isOverdue && !holds) {
      view.holdSends();
    }
    holds = isOverdue;
    if (isOverdue && !lost.isEmpty()) {
      tellNext(view);
    }
  }

  private void tellNext(View view) {
    if (next < view.roster().size() && agenda.due(nextUs)) {
      if (next != view.me() && !lost.get(next)) {
        new Alarm(group, viewId, lost).sendTo(links.to(view.roster().get(next).contact()));
      }
      next++;
      nextUs = agenda.nowUs() + GAP_US;
      agenda.wakeAt(nextUs);
    }
  }

  private void follow(View view) {
    if (view.id() != viewId) {
      viewId = view.id();
      stuckUs = NEVER;
      holds = false;
      forgetVerdicts();
    }
  }

  private void forgetVerdicts() {
    lost.clear();
    verdictUs = NEVER;
    next = 0;
  }
}

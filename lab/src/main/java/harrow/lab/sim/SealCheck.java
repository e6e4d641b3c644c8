package harrow.lab.sim;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.membership.Observer;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Promise 5 at one node: holds each sealing against what the node had learned by then. It keeps its
 * own account of that, from the frames that arrive and the links that fail.
 */
final class SealCheck implements Observer {
  /**
   * The latest verdict in a view.
   *
   * @param held how much of the order the node held then, all of which proves nothing
   */
  private record Verdict(String accused, long held) {}

  private final Consumer<String> breach;
  private final Set<Member> leavers = new HashSet<>();
  private final Map<Long, Verdict> verdicts = new HashMap<>();

  /** A view is judged until its first breach, and searched for leavers only when there is news. */
  private final Set<Long> breached = new HashSet<>();

  private final Set<Long> withoutLeavers = new HashSet<>();

  SealCheck(Consumer<String> breach) {
    this.breach = breach;
  }

  @Override
  public void onFrame(View view, Link from, Frame.ForGroup frame) {
    if (!view.lists(from)) {
      return;
    }
    Member teller = view.roster().get(view.placeOf(from));
    switch (frame) {
      case Gone gone when gone.incarnation() == teller.incarnation() -> noteLeaver(teller);
      case Report report when report.view() == view.id() -> noteLeavers(view, report.departed());
      case Install install -> {
        for (Origin origin : install.origins()) {
          if (origin.holding().view() == view.id()) {
            noteLeavers(view, origin.holding().departed());
          }
        }
      }
      case Alarm alarm when alarm.view() == view.id() ->
          noteVerdict(view, view.roster().select(alarm.lost()).toString());
      default -> {}
    }
  }

  @Override
  public void onReset(View view, Link link) {
    if (view.lists(link)) {
      noteVerdict(view, link.name());
    }
  }

  @Override
  public void onSealed(View view) {
    Verdict verdict = verdicts.get(view.id());
    // A log starts after the last stable entry. A proof from all members may come before that word.
    if (verdict != null
        && Math.max(view.log().start(), view.stability().proved()) <= verdict.held) {
      report(
          view, "it knew of a verdict on " + verdict.accused + ", and of no acknowledgement since");
    }
    if (withoutLeavers.add(view.id())) {
      for (Member member : view.roster().members()) {
        if (leavers.contains(member)) {
          report(view, "it knew that " + member + " had left");
        }
      }
    }
  }

  private void noteLeavers(View view, BitSet places) {
    view.roster().select(places).forEach(this::noteLeaver);
  }

  private void noteLeaver(Member leaver) {
    if (leavers.add(leaver)) {
      withoutLeavers.clear();
    }
  }

  private void noteVerdict(View view, String accused) {
    verdicts.put(view.id(), new Verdict(accused, view.log().end()));
  }

  private void report(View view, String although) {
    if (breached.add(view.id())) {
      breach.accept("sealed a message in view " + view.label() + ", although " + although);
    }
  }
}

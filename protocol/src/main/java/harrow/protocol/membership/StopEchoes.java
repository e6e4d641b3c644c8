package harrow.protocol.membership;

import harrow.crypto.Credential;
import harrow.protocol.frame.LeaveFrame;
import harrow.protocol.frame.LeaveFrame.Gather;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Subtotal;
import harrow.protocol.frame.LeaveFrame.Total;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.frame.StopSums;
import harrow.protocol.link.Channel;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A member's {@link StopEcho} for each block of its recent views that somebody has left (V17). */
final class StopEchoes {
  /**
   * The echoes of one view. All go over the tree as it stood when this member first heard of a
   * leave, since the later tree lacks the leavers.
   */
  private static final class OfView {
    final StopTags tags;
    final List<Channel> children = new ArrayList<>();
    final Map<Integer, StopEcho> byBlock = new LinkedHashMap<>();
    @Nullable Channel parent;

    OfView(StopTags tags, Tree tree) {
      this.tags = tags;
      parent = tree.parentLink();
      tree.children().forEach(child -> children.add(child.link));
    }

    void onLost(Channel link) {
      children.remove(link);
      parent = link == parent ? null : parent;
      byBlock.values().forEach(echo -> echo.onLost(link));
    }
  }

  private record Question(Channel from, Gather gather) {}

  /** A question for each block of the largest view, from a few neighbours. Overflow is refused. */
  private static final int MAX_EARLY = 4 * Roster.MAX_MEMBERS / StopSums.BLOCK;

  private final Station station;
  private final String group;
  private final Tree tree;
  private final Views views;
  private final Farewells farewells;
  private final BooleanSupplier mayTakeEarlyView;
  private final Map<Long, OfView> byView = new LinkedHashMap<>();

  /** Neighbours' questions about a view that this member may be about to install. */
  private final List<Question> early = new ArrayList<>();

  private boolean hasLeft;

  StopEchoes(
      Station station,
      String group,
      Tree tree,
      Views views,
      Farewells farewells,
      BooleanSupplier mayTakeEarlyView) {
    this.mayTakeEarlyView = mayTakeEarlyView;
    this.station = station;
    this.group = group;
    this.tree = tree;
    this.views = views;
    this.farewells = farewells;
  }

  /** What is said by one that has no part in that echo. */
  static void turnAway(Channel from, LeaveFrame frame) {
    if (frame instanceof Gather(String group, long view, int leaver, boolean toChild) && toChild) {
      new Subtotal(group, view, leaver, StopSums.none(), List.of()).sendTo(from);
    } else if (frame instanceof Subtotal part) {
      new Total(part.group(), part.view(), part.leaver(), StopSums.none(), List.of()).sendTo(from);
    }
  }

  /** It must see a leaver's word before the tree changes for that. */
  void receive(Channel from, LeaveFrame frame) {
    switch (frame) {
      case Gone gone -> join(from, gone.view(), placeOf(from, gone.view()));
      case Gather gather
          when rosterOf(gather.view()) == null
              && tree.edge(from) != null
              && early.size() < MAX_EARLY ->
          early.add(new Question(from, gather));
      case Gather gather -> onGather(from, gather);
      case Subtotal subtotal -> onSubtotal(from, subtotal);
      case Total total -> {
        if (find(total.view(), total.leaver()) instanceof StopEcho echo) {
          echo.onTotal(from, total);
        }
      }
      case LeaveFrame.Released _ -> {}
    }
  }

  private void onGather(Channel from, Gather gather) {
    if (!(join(from, gather.view(), gather.leaver()) instanceof StopEcho echo
        && echo.hangsFrom(from))) {
      turnAway(from, gather);
    }
  }

  private void onSubtotal(Channel from, Subtotal subtotal) {
    StopEcho echo = find(subtotal.view(), subtotal.leaver());
    if (echo != null && placeOf(from, subtotal.view()) < 0) {
      echo.onLost(from);
      turnAway(from, subtotal);
    } else if (echo == null || !echo.onSubtotal(from, subtotal)) {
      turnAway(from, subtotal);
    }
  }

  private @Nullable StopEcho find(long view, int leaver) {
    return byView.get(view) instanceof OfView known
        ? known.byBlock.get(StopSums.blockOf(leaver))
        : null;
  }

  /** Only a member of a view can begin an echo of it. */
  private @Nullable StopEcho join(Channel from, long view, int leaver) {
    return (!hasLeft || byView.containsKey(view))
            && rosterOf(view) instanceof Roster roster
            && placeOf(from, view) >= 0
            && leaver < roster.size()
        ? begin(view, roster, leaver)
        : find(view, leaver);
  }

  /** This member is leaving that view, its last. It must still have its place in the tree. */
  StopEcho onLeaving(View last) {
    hasLeft = true;
    return begin(last.id(), last.roster(), last.me());
  }

  private StopEcho begin(long view, Roster roster, int leaver) {
    OfView of =
        byView.computeIfAbsent(
            view,
            _ ->
                new OfView(
                    new StopTags(station, view, roster, roster.indexOf(station.identity.name())),
                    tree));
    return of.byBlock.computeIfAbsent(
        StopSums.blockOf(leaver),
        _ -> new StopEcho(group, of.tags, leaver, of.parent, of.children));
  }

  void onReset(Channel link) {
    early.removeIf(question -> question.from == link);
    byView.values().forEach(of -> of.onLost(link));
  }

  void poll(boolean isInstalling) {
    if (hasLeft || !isInstalling) {
      early.forEach(question -> onGather(question.from, question.gather));
      early.clear();
    }
    if (byView.isEmpty()) {
      return;
    }
    byView.keySet().removeIf(view -> rosterOf(view) == null);
    // Questions go first, so that a leaver knows of every block before its own total lets it go.
    underWay().forEach(StopEcho::ask);
    underWay().forEach(this::advance);
  }

  /**
   * A view that has ended here is never opened again, which is what makes a tag true. But a leaver
   * cannot know whether an early call that it answered was decided, so the tag must show that too.
   */
  private void advance(StopEcho echo) {
    long view = echo.tags().view();
    if (!echo.hasSpoken()) {
      echo.note(leavesBefore(view, echo.tags().roster()));
      if (hasLeft) {
        echo.speak(Roster.EMPTY);
      } else if (views.current() instanceof View current && current.id() != view) {
        echo.speak(current.roster());
      } else if (views.open() == null && !mayTakeEarlyView.getAsBoolean()) {
        echo.speak(Roster.EMPTY);
      }
    }
    echo.pass();
  }

  private Stream<StopEcho> underWay() {
    return byView.values().stream()
        .flatMap(of -> of.byBlock.values().stream())
        .filter(echo -> echo.total() == null);
  }

  /** Whether no other leaver's proof has yet to pass through this member. */
  boolean isIdle() {
    return underWay().findAny().isEmpty();
  }

  /** The signatures that this member holds, of others of that view. They are not checked. */
  List<SignedLeave> leavesFrom(Roster roster) {
    return Stream.concat(farewells.signedBy(roster), views.signedLeaves().stream()).toList();
  }

  /** Those who left from that view itself give tags, which are far smaller. */
  private List<SignedLeave> leavesBefore(long view, Roster roster) {
    return leavesFrom(roster).stream().filter(leave -> !SignedLeaves.endsIn(leave, view)).toList();
  }

  /** The membership is over. */
  void close() {
    underWay().forEach(StopEcho::giveUp);
  }

  private @Nullable Roster rosterOf(long view) {
    return views.current() instanceof View current && current.id() == view
        ? current.roster()
        : farewells.pastRoster(view);
  }

  private int placeOf(Channel peer, long view) {
    if (rosterOf(view) instanceof Roster roster && peer.credential() instanceof Credential proved) {
      int place = roster.indexOf(peer.name());
      Member listed = place < 0 ? null : roster.get(place);
      return listed != null && listed.isProvedBy(proved, peer.run()) ? place : -1;
    }
    return -1;
  }
}

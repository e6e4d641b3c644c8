package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Station;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member under the best parent that it can reach (T5, T6).
 *
 * <p>The search for another begins at the first doubt, while a fade is still being ridden out. By
 * the time of a verdict the tree has been mended, and a roll call can start at once.
 */
public final class Repair {
  private static final long FIRST_MOVE_RETRY_US = 500 * MS;
  private static final long MAX_MOVE_RETRY_US = 30 * SECOND;
  private static final long MOVE_PATIENCE_US = 2 * SECOND;
  private static final long SHORTCUT_RETRY_US = 10 * SECOND;

  private final Station station;
  private final Links links;
  private final Tree tree;
  private final Standbys standbys;
  private @Nullable Shape shape;

  private @Nullable Member ideal;
  private @Nullable Link shortcut;
  private long shortcutUs;
  private boolean moving;
  private long moveKnockUs = LONG_AGO;
  private long moveRetryUs = FIRST_MOVE_RETRY_US;

  private @Nullable Search search;
  private @Nullable Link troubled;
  private final Set<String> ruledOut = new HashSet<>();

  public Repair(Station station, Links links, Tree tree) {
    this.station = station;
    this.links = links;
    this.tree = tree;
    standbys = new Standbys(station, links);
  }

  /** A new view has brought a new roster. */
  public void reshape(Shape newShape) {
    shape = newShape;
    standbys.reshape(newShape);
    search = null;
    ruledOut.clear();
    List<Member> parents = newShape.parents();
    ideal = parents.isEmpty() ? null : parents.getFirst();
    moveKnockUs = LONG_AGO;
    moveRetryUs = FIRST_MOVE_RETRY_US;
  }

  /** A better member has called on us, which is as good as an answer to a knock. */
  public void suggest(Member member) {
    if (search != null) {
      search.suggest(member);
    }
  }

  /** That node has refused us, or left. */
  public void ruleOut(Link link) {
    ruledOut.add(link.name());
  }

  /** The view is the one that is open here, or 0. A move would lose a roll call under way. */
  public void poll(long view, boolean inRollCall) {

    Tree.Uplink parent = tree.parent();
    if (inRollCall && tree.backup() != null) {
      return;
    }
    if (tree.isSearching() || (parent != null && parent.link.isDoubted())) {
      replace(parent);
    } else if (parent != null && search != null && !inRollCall && search.mayImprove()) {
      reconsider(search, parent.link);
    } else if (parent == null || parent.lead != null) {
      // The search is not over until the new parent has taken us.
      ruledOut.clear();
      if (search != null) {
        search = null;
        tree.dropBackup();
      }
      if (parent != null) {
        improve(parent, parent.view == view ? view : 0);
        if (!inRollCall) {
          cutShort(parent);
          standbys.poll(parent.link);
        }
      }
    }
  }

  /** Whether a search has found nobody better so far, so that this member may soon be the root. */
  public boolean findsNobody() {
    Link parent = tree.parentLink();
    return search != null
        && search.isWellUnderWay()
        && tree.backup() == null
        && (parent == null || parent.isDoubted());
  }

  /** The rank of the best root that this member seems to reach, which may be its own. */
  public long rootInReach() {
    Tree.Uplink backup = tree.backup();
    if (search != null && backup != null) {
      return backup.place.root();
    }
    return findsNobody() ? tree.rank() : tree.place().root();
  }

  private void replace(Tree.@Nullable Uplink parent) {
    station.agenda.soon();
    if (search == null) {
      troubled = tree.parentLink();
      search =
          new Search(
              station.agenda, links, tree, shape, member -> !ruledOut.contains(member.name()));
    }
    Tree.Uplink backup = tree.backup();
    Member best = search.poll(backup == null ? null : backup.link);
    if (best != null
        && !tree.isParent(links.to(best.contact()))
        && (backup == null || !backup.link.name().equals(best.name()))) {
      attach(best);
      if (parent == null) {
        tree.promote();
      }
    } else if (parent != null
        && backup != null
        && backup.place.sure()
        && backup.place.root() <= tree.place().root()) {
      tree.promote();
    } else if (parent == null && search.isExhausted()) {
      tree.endSearch();
    }
  }

  /** The first to answer was taken, and a better one may have been only a little later. */
  private void reconsider(Search lasting, Link parent) {
    station.agenda.soon();
    if (parent == troubled) {
      search = null;
      tree.dropBackup();
      return;
    }
    Member best = lasting.poll(parent);
    if (best != null
        && !best.name().equals(parent.name())
        && best.rank() < tree.place().path().get(tree.place().path().size() - 2)) {
      attach(best);
      tree.promote();
    }
  }

  private void attach(Member member) {
    tree.attach(links.to(member.contact()), new Place(List.of(member.rank()), false));
  }

  /** The tree may have been turned over, and the ideal parent be below us or about to be. */
  private boolean isMerging() {
    return shape != null && tree.place().root() < shape.root().rank();
  }

  private boolean isShortcut(Tree.Uplink backup) {
    return backup.link == shortcut && backup.sinceUs == shortcutUs;
  }

  /** T10: on long ways, a chain of makeshift parents would make a roll call miss the deadline. */
  private void cutShort(Tree.Uplink parent) {
    if (tree.backup() == null
        && tree.parent() == parent
        && tree.place().sure()
        && tree.place().path().size() > 2
        && parent.link.floorUs() >= Link.VERY_FAR_US
        && !(ideal != null && ideal.name().equals(parent.link.name()))
        && links.hasRoomFor(tree.root())) {
      Link root = links.to(tree.root());
      if (tree.uplink(root) == null
          && (root != shortcut || station.nowUs() - shortcutUs > SHORTCUT_RETRY_US)) {
        shortcut = root;
        shortcutUs = station.nowUs();
        tree.attach(root, new Place(List.of(tree.place().root()), false));
      }
    }
  }

  /** T6: moves to the ideal parent, if it is in the same view and tree. */
  private void improve(Tree.Uplink parent, long view) {
    Tree.Uplink backup = tree.backup();
    if (backup != null) {
      Lead lead = backup.lead;
      if (lead != null
          && (isShortcut(backup) || (view != 0 && lead.open() && lead.view() == view))
          && !backup.declined
          && backup.place.sure()
          && backup.place.root() == tree.place().root()) {
        tree.promote();
      } else if ((view == 0 && !isShortcut(backup))
          || station.agenda.due(backup.sinceUs + MOVE_PATIENCE_US)) {
        tree.dropBackup();
      }
    } else if (view != 0
        && ideal != null
        && !ideal.name().equals(parent.link.name())
        && !isMerging()) {
      Link link = links.to(ideal.contact());
      if (station.agenda.due(moveKnockUs + moveRetryUs)) {
        moveRetryUs =
            moveKnockUs == LONG_AGO ? moveRetryUs : Math.min(MAX_MOVE_RETRY_US, 2 * moveRetryUs);
        moveKnockUs = station.nowUs();
        moving = true;
        link.knock();
      }
      if (moving && link.isLively()) {
        moving = false;
        attach(ideal);
      }
    }
  }
}

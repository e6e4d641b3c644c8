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
import java.util.ArrayList;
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
  private static final int FIRST_WAVE = 3;
  private static final int FEW = 16;
  private static final int MAX_CANDIDATES = 64;

  private static final long WAVE_US = 70 * MS;

  /** Enough for every candidate to have been tried. */
  private static final int WAVES = 5;

  private static final long FRESH_US = 400 * MS;
  private static final long FIRST_MOVE_RETRY_US = 500 * MS;
  private static final long MAX_MOVE_RETRY_US = 30 * SECOND;
  private static final long MOVE_PATIENCE_US = 2 * SECOND;

  private final Station station;
  private final Links links;
  private final Tree tree;
  private @Nullable Shape shape;

  private @Nullable Member ideal;
  private boolean moving;
  private long moveKnockUs = LONG_AGO;
  private long moveRetryUs = FIRST_MOVE_RETRY_US;

  private @Nullable List<Member> candidates;
  private final Set<String> ruledOut = new HashSet<>();
  private long troubleUs;
  private long roundTripUs;
  private long waveUs;
  private long wavedUs = LONG_AGO;
  private int wave;
  private boolean thorough;

  public Repair(Station station, Links links, Tree tree) {
    this.station = station;
    this.links = links;
    this.tree = tree;
  }

  /** A new view has brought a new roster. */
  public void reshape(Shape newShape) {
    shape = newShape;
    candidates = null;
    ruledOut.clear();
    List<Member> parents = newShape.parents();
    ideal = parents.isEmpty() ? null : parents.getFirst();
    moveKnockUs = LONG_AGO;
    moveRetryUs = FIRST_MOVE_RETRY_US;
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
      search(parent);
      return;
    }
    if (parent != null && parent.lead == null) {
      // The search is not over until the new parent has taken us.
      return;
    }
    ruledOut.clear();
    if (candidates != null) {
      candidates = null;
      tree.dropBackup();
    }
    if (parent != null) {
      improve(parent, view);
    }
  }

  /** Whether a search has found nobody better so far, so that this member may soon be the root. */
  public boolean findsNobody() {
    return candidates != null && tree.backup() == null && (candidates.isEmpty() || wave > 2);
  }

  private void search(Tree.@Nullable Uplink parent) {
    station.agenda.soon();
    if (candidates == null) {
      thorough = !links.isSiteWhole() || (shape != null && shape.size() <= FEW);
      candidates = betters();
      troubleUs = station.nowUs();
      roundTripUs = tree.roundTripUs();
      waveUs = Math.max(WAVE_US, parent == null ? 0 : parent.link.paceUs());
      wave = 0;
    } else if (!thorough && !links.isSiteWhole()) {
      thorough = true;
      candidates = betters();
    }
    int tried =
        (int) Math.min(candidates.size(), (long) FIRST_WAVE << Math.min(wave, MAX_CANDIDATES / 2));
    Member best = firstToAnswer(candidates.subList(0, tried));
    Tree.Uplink backup = tree.backup();
    if (best == null && station.agenda.due(wavedUs + waveUs)) {
      wavedUs = station.nowUs();
      knock(candidates, (long) FIRST_WAVE << Math.min(wave++, MAX_CANDIDATES / 2));
    }
    if (best != null && (backup == null || !backup.link.name().equals(best.name()))) {
      tree.attach(links.to(best.contact()), new Place(List.of(best.rank()), false));
      if (parent == null) {
        tree.promote();
      }
    } else if (parent != null
        && backup != null
        && backup.place.sure()
        && backup.place.root() <= tree.place().root()) {
      tree.promote();
    } else if (parent == null
        && (candidates.isEmpty() || station.agenda.due(troubleUs + patienceUs(candidates)))) {
      tree.endSearch();
    }
  }

  /** If the cut runs through our own site, one member of another cannot stand for the rest. */
  private List<Member> betters() {
    return shape == null
        ? List.of()
        : new ArrayList<>(shape.betters(thorough ? MAX_CANDIDATES : 1, MAX_CANDIDATES));
  }

  /** Nobody need be waited for if all have left or been given up. */
  private long patienceUs(List<Member> members) {
    for (Member member : members) {
      if (!ruledOut.contains(member.name()) && !links.to(member.contact()).isDown()) {
        return WAVES * waveUs + (thorough ? roundTripUs * 3 / 2 : roundTripUs);
      }
    }
    return 0;
  }

  private void knock(List<Member> members, long count) {
    for (Member member : members.subList(0, (int) Math.min(count, members.size()))) {
      if (!ruledOut.contains(member.name())) {
        links.to(member.contact()).knock();
      }
    }
  }

  private @Nullable Member firstToAnswer(List<Member> members) {
    for (Member member : members) {
      Link link = links.to(member.contact());
      // An old answer says little once links have begun to fail, and a wrong choice costs a
      // verdict.
      long sinceUs =
          tree.isBackup(link) ? troubleUs : Math.max(troubleUs, station.nowUs() - FRESH_US);
      if (link.answeredSince(sinceUs)
          && !link.isDoubted()
          && !tree.isParent(link)
          && !ruledOut.contains(member.name())) {
        return member;
      }
    }
    return null;
  }

  /** T6: moves to the ideal parent, if it is in the same view and tree. */
  private void improve(Tree.Uplink parent, long view) {
    Tree.Uplink backup = tree.backup();
    if (backup != null) {
      Lead lead = backup.lead;
      if (lead != null
          && view != 0
          && lead.open()
          && !backup.declined
          && lead.view() == view
          && lead.place().sure()
          && lead.place().root() == tree.place().root()) {
        tree.promote();
      } else if (view == 0 || station.agenda.due(backup.sinceUs + MOVE_PATIENCE_US)) {
        tree.dropBackup();
      }
    } else if (view != 0 && ideal != null && !ideal.name().equals(parent.link.name())) {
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
        tree.attach(link, new Place(List.of(ideal.rank()), false));
      }
    }
  }
}

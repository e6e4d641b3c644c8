package harrow.protocol.membership;

import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Sighted;
import harrow.protocol.frame.TreeFrame.Twin;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Offers;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps one of two running devices of one name out of the group, since no view can list both (V18).
 * The root finds them among its answers, and tells the tree which one is barred.
 */
final class Twins {
  /** Overflow forgets the oldest, which the root then finds again. */
  private static final int MAX_BARRED = 64;

  /** The last of these is kept. Links choose in the same way (L1). */
  private static final Comparator<Member> CLAIM =
      Comparator.comparingInt(Member::generation).thenComparingLong(each -> each.origin().run());

  private final Station station;
  private final String group;
  private final Tree tree;
  private final Offers offers;
  private final LinkedHashMap<Long, Twin> barred = new LinkedHashMap<>();
  private Set<Twin> lastFound = Set.of();
  private long unlistedSinceUs = Agenda.NEVER;
  private List<Member> listed = List.of();

  /** The last view under another root. One that crosses may make a view of its own on the way. */
  private List<Member> listedBefore = List.of();

  /** Those that did not come along when another run of the root's name became the root. */
  private List<Member> leftBehind = List.of();

  Twins(Station station, String group, Tree tree, Offers offers) {
    this.offers = offers;
    this.station = station;
    this.group = group;
    this.tree = tree;
  }

  /** Those that have answered two calls in a row. A node that restarts can answer one twice. */
  List<Twin> findAmong(List<Member> answered) {
    Map<String, Member> kept = new HashMap<>();
    for (Member member : answered) {
      kept.merge(member.name(), member, (one, two) -> CLAIM.compare(one, two) > 0 ? one : two);
    }
    List<Twin> found = new ArrayList<>();
    for (Member member : answered) {
      long run = kept.getOrDefault(member.name(), member).origin().run();
      if (run != member.origin().run() && found.size() < MAX_BARRED) {
        found.add(new Twin(group, member.name(), run, member.origin().run(), 0));
      }
    }
    List<Twin> again = found.stream().filter(lastFound::contains).toList();
    lastFound = Set.copyOf(found);
    return again;
  }

  /** Tells the children too, the barred one among them, so that its own can leave it. */
  void bar(Twin twin) {
    barred.putLast(twin.barred(), twin);
    if (barred.size() > MAX_BARRED) {
      barred.pollFirstEntry();
    }
    station.noteTwin(twin.name());
    for (Tree.Child child : tree.children()) {
      if (twin.depth() < Place.MAX_DEPTH && !child.link.isFlooded()) {
        new Twin(group, twin.name(), twin.kept(), twin.barred(), twin.depth() + 1)
            .sendTo(child.link);
      }
    }
  }

  boolean bars(Link link) {
    return !barred.isEmpty()
        && barred.get(link.run()) instanceof Twin twin
        && twin.name().equals(link.name());
  }

  /** Whether the view lists another run of that name, from which this member surely hangs. */
  boolean isTwinOfAncestor(Link link, View view) {
    return view.roster().indexOf(link.name()) >= 0
        && !view.lists(link)
        && tree.isSure()
        && tree.place().depthOf(Rank.ofName(link.name())) >= 0;
  }

  /**
   * Trees whose roots are twins have equal ranks, and would never merge (T6). They show as a
   * greeter that has our root, and that no view lists for longer than a merge takes. Each root is
   * then led to the other's children, whose links can go to only one of them (L1).
   */
  void onHello(Link from, Hello hello, View view) {
    long root = tree.place().root();
    if (hello.place().root() != root || view.lists(from)) {
      return;
    }
    unlistedSinceUs = Math.min(unlistedSinceUs, station.nowUs());
    if (station.nowUs() - unlistedSinceUs < Promised.SPLIT_US / 2) {
      return;
    }
    reportLeftBehind(root);
    if (!isTwinOfAncestor(from, view)) {
      offers.onSighted(new Sighted(group, from, root));
    } else if (tree.parentLink() instanceof Link parent && !from.isFlooded()) {
      new Sighted(group, parent, root).sendTo(from);
    }
  }

  private void noteLeftBehind(Roster roster) {
    Member root = roster.get(0);
    if (!listed.isEmpty() && listed.getFirst().origin().run() != root.origin().run()) {
      leftBehind =
          isHeadedBy(listed, root.name())
              ? listed
              : isHeadedBy(listedBefore, root.name())
                      && listedBefore.getFirst().origin().run() != root.origin().run()
                  ? listedBefore
                  : List.of();
      listedBefore = listed;
    }
    listed = roster.members();
    leftBehind = leftBehind.stream().filter(each -> roster.indexOf(each.name()) < 0).toList();
    // From afar it waits for a sign of a twin, since a root that restarts looks the same.
    if (tree.parentLink() instanceof Link parent && !parent.isFar()) {
      reportLeftBehind(root.rank());
    }
  }

  private static boolean isHeadedBy(List<Member> members, String name) {
    return !members.isEmpty() && members.getFirst().name().equals(name);
  }

  /** All at once: otherwise each that crosses makes a view, and the next waits afresh. */
  private void reportLeftBehind(long root) {
    for (Member member : leftBehind) {
      if (tree.parentLink() instanceof Link parent && !parent.isFlooded()) {
        new Sighted(group, member.contact(), root).sendTo(parent);
      }
    }
    leftBehind = List.of();
  }

  /** A bar lasts while the views list the other. */
  void onInstalled(Roster roster) {
    unlistedSinceUs = Agenda.NEVER;
    noteLeftBehind(roster);
    barred
        .values()
        .removeIf(twin -> {
          int place = roster.indexOf(twin.name());
          return place < 0 || roster.get(place).origin().run() != twin.kept();
        });
  }

  /** The members of past views that are kept here, which count against the ration (O9). */
  List<Member> past() {
    return Stream.concat(listedBefore.stream(), leftBehind.stream()).toList();
  }

  void forgetPast() {
    listedBefore = leftBehind = List.of();
  }

  /** The revoked device may have been the one that was kept, or may have lied. */
  void onRevocation() {
    barred.clear();
  }
}

package harrow.store;

import harrow.protocol.api.Bulk;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Adds up whose records an echo has brought (X6). The tree alone cannot show that: each view may
 * bring members with other records, and a branch may be out of the tree just as the echo passes.
 */
final class Echo {
  /** An echo that is more views behind than this does not count, and the next one is awaited. */
  private static final int MAX_VIEWS = 32;

  /**
   * Some members of a view, by their places in it, who gave their records in that view or later.
   *
   * @param hung those who said instead that their disks hang
   */
  record Sources(long view, BitSet members, BitSet hung) {
    static final Sources NONE = new Sources(0, new BitSet(), new BitSet());

    /** A plain bitmap always fits an offer's one piece, as runs might not. */
    void write(Writer out) {
      out.id(view).blob(members.toByteArray());
    }

    static Sources read(Reader in) {
      return new Sources(in.id(), BitSet.valueOf(in.blob()), new BitSet());
    }
  }

  private final String self;

  /** This membership's views, the latest last. */
  private final List<Bulk.View> views = new ArrayList<>();

  Echo(String self) {
    this.self = self;
  }

  void onView(Bulk.View view) {
    if (rankOf(view.id()) < 0) {
      views.add(view);
    }
    if (views.size() > MAX_VIEWS) {
      views.removeFirst();
    }
  }

  void onLeft() {
    views.clear();
  }

  /** Whether they are as of a view of this membership. */
  boolean counts(Sources sources) {
    return rankOf(sources.view()) >= 0;
  }

  /** This node and all of those, which must count, as of the oldest of their views. */
  Sources sum(List<Sources> parts) {
    int oldest =
        parts.stream().mapToInt(part -> rankOf(part.view())).reduce(views.size() - 1, Math::min);
    Bulk.View view = views.get(oldest);
    return new Sources(
        view.id(), placesIn(view, heardIn(parts)), placesIn(view, namesIn(parts, Sources::hung)));
  }

  /** Stands for a neighbour whose disk hangs. */
  Sources ofHung(String member) {
    return new Sources(
        views.getLast().id(), new BitSet(), placesIn(views.getLast(), Set.of(member)));
  }

  private static BitSet placesIn(Bulk.View view, Set<String> names) {
    BitSet places = new BitSet();
    IntStream.range(0, names.isEmpty() ? 0 : view.members().size())
        .filter(place -> names.contains(view.members().get(place)))
        .forEach(places::set);
    return places;
  }

  /**
   * Whether those have, as of that view or a later one, all its members that are members still.
   *
   * @param since one that is not of this membership stands for its first
   * @param orHung whether a member that cannot reach its disk is passed over
   */
  boolean covers(List<Sources> parts, long since, boolean orHung) {
    if (views.isEmpty()) {
      return false;
    }
    int first = Math.max(0, rankOf(since));
    List<Sources> recent = parts.stream().filter(part -> rankOf(part.view()) >= first).toList();
    Set<String> awaited = new HashSet<>(views.get(first).members());
    awaited.removeAll(heardIn(recent));
    awaited.removeAll(orHung ? namesIn(recent, Sources::hung) : Set.of());
    return views.getLast().members().stream().noneMatch(awaited::contains);
  }

  /** Whether all that the latest view has heard from that member is that its disk hangs. */
  boolean showsHung(List<Sources> parts, String member) {
    List<Sources> latest =
        parts.stream().filter(part -> part.view() == views.getLast().id()).toList();
    return namesIn(latest, Sources::hung).contains(member) && !heardIn(latest).contains(member);
  }

  private Set<String> heardIn(List<Sources> parts) {
    Set<String> names = namesIn(parts, Sources::members);
    names.add(self);
    return names;
  }

  private Set<String> namesIn(List<Sources> parts, Function<Sources, BitSet> places) {
    Set<String> names = new HashSet<>();
    for (Sources part : parts) {
      List<String> members = views.get(rankOf(part.view())).members();
      places.apply(part).get(0, members.size()).stream().mapToObj(members::get).forEach(names::add);
    }
    return names;
  }

  private int rankOf(long view) {
    int rank = views.size() - 1;
    while (rank >= 0 && views.get(rank).id() != view) {
      rank--;
    }
    return rank;
  }
}

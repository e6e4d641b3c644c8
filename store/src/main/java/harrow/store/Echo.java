package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bulk;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds up whose records an echo has brought (X6). The tree alone cannot show that: each view may
 * bring members with other records, and a branch may be out of the tree just as the echo passes.
 */
final class Echo {
  /** An echo of a view that is forgotten does not count, and the next one is awaited. */
  private static final int LEAST_VIEWS = 32;

  private static final int MAX_VIEWS = 256;

  /** Between those bounds a view is remembered for this long, which a slow echo may take. */
  private static final long MEMORY_US = 120 * SECOND;

  /** A view that this node has entered. Their numbers rise. */
  record Past(long number, long id, List<String> members, long enteredUs) {
    static final Past NONE = new Past(0, 0, List.of(), 0);
  }

  /**
   * Some members of a view, by their places in it, who gave their records in that view or later.
   *
   * @param hung those who said instead that their disks hang or are damaged
   * @param isWhole whether no branch was left out for being late
   */
  record Sources(long view, BitSet members, BitSet hung, boolean isWhole) {
    static final Sources NONE = of(0, new BitSet());

    static Sources of(long view, BitSet members) {
      return new Sources(view, members, new BitSet(), false);
    }

    Sources withoutSome() {
      return new Sources(view, members, hung, false);
    }

    /** A plain bitmap always fits an offer's one piece, as runs might not. */
    void write(Writer out) {
      out.id(view).blob(members.toByteArray());
    }

    static Sources read(Reader in, boolean isWhole) {
      return new Sources(in.id(), BitSet.valueOf(in.blob()), new BitSet(), isWhole);
    }
  }

  private final String self;
  private final LongSupplier nowUs;

  /** This membership's views, the latest last. */
  private final List<Past> views = new ArrayList<>();

  /** The number of the latest view in which each member gave its records, by whatever way. */
  private final Map<String, Long> gaveIn = new HashMap<>();

  /** The number of the view since which each member has been in all of them. */
  private final Map<String, Long> cameIn = new HashMap<>();

  private Past first = Past.NONE;
  private Set<String> members = Set.of();

  /** What the neighbours were last heard to have brought. */
  private List<Sources> heard = List.of();

  Echo(String self, LongSupplier nowUs) {
    this.self = self;
    this.nowUs = nowUs;
  }

  void onView(Bulk.View view) {
    if (rankOf(view.id()) >= 0) {
      return;
    }
    views.add(new Past(present().number + 1, view.id(), view.members(), nowUs.getAsLong()));
    first = views.size() == 1 ? present() : first;
    members = Set.copyOf(view.members());
    cameIn.keySet().retainAll(members);
    members.forEach(member -> cameIn.putIfAbsent(member, present().number));
    while (views.size() > MAX_VIEWS
        || (views.size() > LEAST_VIEWS && views.get(1).enteredUs < nowUs.getAsLong() - MEMORY_US)) {
      views.removeFirst();
    }
    gaveIn
        .entrySet()
        .removeIf(it -> it.getValue() < views.getFirst().number && !members.contains(it.getKey()));
    count(heard);
  }

  void onLeft() {
    views.clear();
    first = Past.NONE;
    members = Set.of();
    cameIn.clear();
    onLoss();
  }

  /** What was given may not be on the disk. */
  void onLoss() {
    gaveIn.clear();
    heard = List.of();
  }

  boolean isMember(String device) {
    return members.contains(device);
  }

  Past first() {
    return first;
  }

  /** The members of the first view, as of the one after it if there has been one. */
  Past afterFirst() {
    return new Past(
        Math.min(first.number + 1, present().number), first.id, first.members, first.enteredUs);
  }

  Past present() {
    return views.isEmpty() ? Past.NONE : views.getLast();
  }

  @Nullable Past find(long view) {
    return rankOf(view) < 0 ? null : views.get(rankOf(view));
  }

  /** The first that it remembers from that number on, or else the present one. */
  Past from(long number) {
    return views.stream().filter(it -> it.number >= number).findFirst().orElse(present());
  }

  /** The one that was the present one at that time, or else the first that it remembers. */
  Past at(long timeUs) {
    return views.reversed().stream()
        .filter(it -> it.enteredUs <= timeUs)
        .findFirst()
        .orElse(from(0));
  }

  /** Takes what each neighbour has brought. It stands when that neighbour has gone. */
  void hear(List<Sources> parts) {
    if (!parts.equals(heard)) {
      count(parts.stream().filter(part -> !heard.contains(part)).toList());
      heard = parts;
    }
  }

  private void count(List<Sources> parts) {
    for (Sources part : parts) {
      if (find(part.view()) instanceof Past view) {
        namesIn(List.of(part), Sources::members)
            .forEach(name -> gaveIn.merge(name, view.number, Math::max));
      }
    }
  }

  /** The members of that view that are members still, and have not given their records since. */
  Stream<String> lacking(Past view) {
    return view.members.stream()
        .filter(name -> !name.equals(self) && members.contains(name) && !hasGiven(name, view));
  }

  /** Whether each of those has said instead that its disk hangs. */
  boolean lacksOnlyHung(Past view) {
    return lacking(view).allMatch(hungSince(view)::contains);
  }

  /**
   * Whether one of those, besides that one, has stayed, has a disk that answers, and has given
   * nothing since it came. What the others have put meanwhile has come live.
   */
  boolean awaitsStranger(Past view, String besides) {
    Set<String> hung = hungSince(view);
    return lacking(view)
        .filter(name -> !name.equals(besides) && !hung.contains(name))
        .anyMatch(name ->
            cameIn.get(name) instanceof Long came
                && came <= view.number
                && gaveIn.getOrDefault(name, 0L) < came);
  }

  private Set<String> hungSince(Past view) {
    List<Sources> recent =
        heard.stream()
            .filter(part -> !part.hung().isEmpty())
            .filter(part -> find(part.view()) instanceof Past its && its.number >= view.number)
            .toList();
    return namesIn(recent, Sources::hung);
  }

  /** The other members of that view that have given their records since. */
  List<String> givers(Past view) {
    return view.members.stream()
        .filter(name -> !name.equals(self) && hasGiven(name, view))
        .toList();
  }

  private boolean hasGiven(String member, Past view) {
    return gaveIn.getOrDefault(member, 0L) >= view.number;
  }

  /** Whether they are as of a view of this membership. */
  boolean counts(Sources sources) {
    return rankOf(sources.view()) >= 0;
  }

  /** This node and all of those, which must count, as of the oldest of their views. */
  Sources sum(List<Sources> parts) {
    int oldest =
        parts.stream().mapToInt(part -> rankOf(part.view())).reduce(views.size() - 1, Math::min);
    Past view = views.get(oldest);
    return new Sources(
        view.id(),
        placesIn(view, heardIn(parts)),
        placesIn(view, namesIn(parts, Sources::hung)),
        parts.stream().allMatch(Sources::isWhole));
  }

  /** Stands for a member whose disk hangs or is damaged. */
  Sources ofHung(String member) {
    return new Sources(
        views.getLast().id(), new BitSet(), placesIn(views.getLast(), Set.of(member)), true);
  }

  private static BitSet placesIn(Past view, Set<String> names) {
    BitSet places = new BitSet();
    IntStream.range(0, names.isEmpty() ? 0 : view.members().size())
        .filter(place -> names.contains(view.members().get(place)))
        .forEach(places::set);
    return places;
  }

  /** Whether those have all the members of the first view that are members still. */
  boolean covers(List<Sources> parts) {
    Set<String> given = heardIn(parts.stream().filter(this::counts).toList());
    return !views.isEmpty()
        && first.members.stream().filter(members::contains).allMatch(given::contains);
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
      List<String> all = views.get(rankOf(part.view())).members();
      places.apply(part).get(0, all.size()).stream().mapToObj(all::get).forEach(names::add);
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

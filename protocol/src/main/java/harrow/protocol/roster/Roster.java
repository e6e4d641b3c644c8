package harrow.protocol.roster;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Hash;
import harrow.protocol.station.Promised;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Members in order of rank, no name twice. A member's place in it is its index on the wire.
 *
 * <p>A roster shares its members with the one that it was made from, and keeps what each view needs
 * of them in arrays. Two rosters are therefore made and compared without a look at the members that
 * they have in common, few of which would be in the processor's cache.
 */
@SuppressWarnings("ReferenceEquality")
public final class Roster {
  public static final int MAX_MEMBERS = Promised.MAX_MEMBERS;
  public static final Roster EMPTY = new Roster(new Columns(0));

  /** What the arrays take for each member, with room for the indexes that others keep by place. */
  private static final int PLACE_BYTES = 56;

  /** One entry for each place. */
  private static final class Columns {
    final Member[] members;
    final String[] labels;
    final String[] names;
    final int[] hashes;
    private int filled;

    Columns(int size) {
      require(size <= MAX_MEMBERS, "too many members");
      members = new Member[size];
      labels = new String[size];
      names = new String[size];
      hashes = new int[size];
    }

    void add(Member member) {
      members[filled] = member;
      labels[filled] = member.toString();
      names[filled] = member.name();
      hashes[filled++] = member.name().hashCode();
    }

    /** Adds those of the places that are at least {@code from} and less than {@code to}. */
    void addAll(Columns source, BitSet places, int from, int to) {
      for (int start = places.nextSetBit(from); start >= 0 && start < to; ) {
        int length = Math.min(places.nextClearBit(start), to) - start;
        System.arraycopy(source.members, start, members, filled, length);
        System.arraycopy(source.labels, start, labels, filled, length);
        System.arraycopy(source.names, start, names, filled, length);
        System.arraycopy(source.hashes, start, hashes, filled, length);
        filled += length;
        start = places.nextSetBit(start + length);
      }
    }
  }

  private final Columns columns;
  private final Member[] members;
  private final NameIndex byName;
  private byte @Nullable [] digest;

  private Roster(Columns columns) {
    this.columns = columns;
    members = columns.members;
    byName = new NameIndex(columns.names, columns.hashes);
  }

  /** Throws {@link harrow.protocol.wire.MalformedException} if they cannot make a roster. */
  public static Roster of(Collection<Member> members) {
    return EMPTY.keeping(new BitSet(), members);
  }

  /** The roster of the members in those places, and of the others. It throws like {@link #of}. */
  public Roster keeping(BitSet places, Collection<Member> others) {
    BitSet kept = places.get(0, size());
    Member[] added = others.toArray(Member[]::new);
    Arrays.sort(added);
    Columns next = new Columns(kept.cardinality() + added.length);
    int copied = 0;
    for (Member member : added) {
      int found = Arrays.binarySearch(members, copied, size(), member);
      int place = found >= 0 ? found : -found - 1;
      next.addAll(columns, kept, copied, place);
      next.add(member);
      copied = place;
    }
    next.addAll(columns, kept, copied, size());
    return new Roster(next);
  }

  /** About the memory that they take together (O9). Most members are the same objects in each. */
  public static long weightOf(Collection<Roster> rosters, Collection<Member> others) {
    List<Roster> distinct = rosters.stream().distinct().toList();
    Roster first = distinct.isEmpty() ? EMPTY : distinct.getFirst();
    Set<Member> further = Collections.newSetFromMap(new IdentityHashMap<>());
    long places = others.size();
    for (Roster roster : distinct) {
      places += roster.size();
      BitSet unshared = roster.placesOfAlike(first, (one, other) -> one == other);
      unshared.flip(0, roster.size());
      further.addAll(roster.select(unshared));
    }
    for (Member other : others) {
      int place = first.indexOf(other.name());
      if (place < 0 || first.get(place) != other) {
        further.add(other);
      }
    }
    return Member.weightOf(first.members()) + Member.weightOf(further) + places * PLACE_BYTES;
  }

  public int size() {
    return members.length;
  }

  /** How many belong to the group, counting the member in that place in any case. */
  public int sizeWithoutVisitorsBut(int place) {
    return (int) members().stream().filter(Member::belongs).count()
        + (get(place).belongs() ? 0 : 1);
  }

  public Member get(int index) {
    return members[index];
  }

  public List<Member> members() {
    return Collections.unmodifiableList(Arrays.asList(members));
  }

  /** Each member as clients see it. */
  public List<String> labels() {
    return Collections.unmodifiableList(Arrays.asList(columns.labels));
  }

  public String labelOf(int place) {
    return columns.labels[place];
  }

  /** The place of whichever incarnation has that name, or -1. */
  public int indexOf(String name) {
    return byName.placeOf(name);
  }

  /** The place of this very incarnation, or -1. */
  public int indexOf(Member member) {
    int index = indexOf(member.name());
    return index >= 0 && get(index).incarnation() == member.incarnation() ? index : -1;
  }

  /** Lists mostly hold the very objects of a roster in its order, so a guess spares the search. */
  int indexOf(Member member, int guess) {
    return guess < size() && members[guess] == member ? guess : indexOf(member);
  }

  public BitSet everyone() {
    BitSet all = new BitSet(size());
    all.set(0, size());
    return all;
  }

  public List<Member> select(BitSet places) {
    List<Member> chosen = new ArrayList<>(places.cardinality());
    for (int i = places.nextSetBit(0); i >= 0 && i < size(); i = places.nextSetBit(i + 1)) {
      chosen.add(get(i));
    }
    return chosen;
  }

  /** The places here of those of the members who are listed. */
  public BitSet placesOf(Collection<Member> others) {
    BitSet places = new BitSet(size());
    int next = 0;
    for (Member other : others) {
      int index = indexOf(other, next);
      if (index >= 0) {
        places.set(index);
        next = index + 1;
      }
    }
    return places;
  }

  /** The places of those members of another roster that are listed here just as they are there. */
  public BitSet placesOfSame(Roster other) {
    return placesOfAlike(other, Member::equals);
  }

  /** Merges the two orders. An object is alike to itself, without the test. */
  private BitSet placesOfAlike(Roster other, BiPredicate<Member, Member> areAlike) {
    BitSet places = everyone();
    Member[] theirs = other.members;
    int at = 0;
    for (int place = 0; place < size(); place++) {
      Member member = members[place];
      while (at < theirs.length && theirs[at] != member && theirs[at].compareTo(member) < 0) {
        at++;
      }
      if (at < theirs.length && (theirs[at] == member || areAlike.test(theirs[at], member))) {
        at++;
      } else {
        places.clear(place);
      }
    }
    return places;
  }

  public static List<String> labels(List<Member> members) {
    List<String> labels = new ArrayList<>(members.size());
    for (Member member : members) {
      labels.add(member.toString());
    }
    return Collections.unmodifiableList(labels);
  }

  public byte[] digest() {
    if (digest == null) {
      Writer out = new Writer(48 * size()).list(members(), Member::write);
      digest = Hash.of("harrow roster", out.toBytes());
    }
    return digest;
  }

  /** Names it as the base of a {@link Delta}. The key is bound to the whole digest, not to this. */
  public long id() {
    return new Reader(digest()).id();
  }
}

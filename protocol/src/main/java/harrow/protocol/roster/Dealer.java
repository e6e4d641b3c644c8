package harrow.protocol.roster;

import harrow.protocol.station.Occupancy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Deals a {@link Housing}'s leaders out among a few of them, its forwarders (T13). It is weighted
 * rendezvous hashing with bounded loads: each in turn takes the cheapest forwarder that has a place
 * free. So one member's coming or going moves almost nobody else, and a member tends to have the
 * same parent in all its groups, which then share packets.
 *
 * <p>The forwarders have the first turns, and choose only among those before them, so no loop can
 * form. A dealer serves for one question.
 */
final class Dealer {
  /** A child costs its parent an exchange in every view change. */
  static final int WIDE_FAN = 15;

  static final int NARROW_FAN = 4;

  /** Beyond so many forwarders, more would only add levels above them. */
  private static final int MANY = 40;

  /** A head that is this much more than at ease no longer spares a small site its second level. */
  private static final double FLAT_PERCENT = 20;

  /** Three grades halve a machine's speed. One that is slower still beside its head has no room. */
  private static final int GRADES_APART = 3;

  /** Among those, each grade multiplies the price by 2 to this power. */
  private static final double DOUBLINGS_A_GRADE = 0.8;

  /**
   * At 90% busy the price doubles every six points, and at 50% every eighteen. With the slowness of
   * {@link Occupancy}, a steeper price would make the loads swing.
   */
  private static final double SQUARED_POINTS_A_DOUBLING = 720;

  /** The deepest member sets every wait, so a subtree goes a level down only for this much less. */
  private static final double LEVEL_FACTOR = 16;

  /** In place of a draw for a leaf's own machine. It beats the best of several draws as a rule. */
  private static final double LOCAL_DRAW = 1 / 16.0;

  /** Added to the draw of a leader with mates, so that no luck keeps it with a far dearer head. */
  private static final double LEAST_DRAW = 0.25;

  /** A forwarder, and what has been dealt to it so far. */
  private static final class Forwarder {
    final Member member;
    final double price;
    final int depth;

    /** Its price for a child that has children. */
    final double levelPrice;

    int free;

    Forwarder(Member member, double price, int depth, int free) {
      this.member = member;
      this.price = price;
      this.depth = depth;
      this.free = free;
      levelPrice = price * StrictMath.pow(LEVEL_FACTOR, depth);
    }
  }

  private final Housing housing;
  private final List<Member> ranked;
  private final boolean narrow;
  private final Loads loads;
  private final LongBinaryOperator affinity;
  private final BitSet forwarding;
  private final List<Forwarder> placed = new ArrayList<>();
  private final boolean onOneMachine;

  /** From 1 if all should hang from the head, down to 0 if a second level costs nothing. */
  private final double flatness;

  /** In a narrow tree the first has so many places. */
  Dealer(Housing housing, boolean narrow, int topFan, Loads loads, LongBinaryOperator affinity) {
    this.housing = housing;
    ranked = housing.leaders();
    this.narrow = narrow;
    this.loads = loads;
    this.affinity = affinity;
    forwarding = forwardersAmong(ranked, narrow);
    onOneMachine = Housing.isOneMachine(ranked);
    Member head = ranked.getFirst();
    placed.add(new Forwarder(head, priceOf(head), 0, narrow ? topFan : WIDE_FAN));
    double strain = (loads.percentOf(head) - Occupancy.AT_EASE) / FLAT_PERCENT;
    flatness = narrow || ranked.size() > WIDE_FAN + 1 ? 0 : Math.clamp(1 - strain, 0, 1);
  }

  /**
   * The places of the best third, one to a machine, and none that is slow beside the head. Others
   * make up a number that can carry the rest, and the whole third if there is only one machine.
   */
  private static BitSet forwardersAmong(List<Member> ranked, boolean narrow) {
    int size = ranked.size();
    int needed = Math.max(shareOf(size, 6), Math.ceilDiv(size, narrow ? NARROW_FAN - 1 : 12));
    int wanted = Math.max(needed, shareOf(size, 3));
    int slowest = ranked.getFirst().machine().grade() + GRADES_APART;
    BitSet chosen = new BitSet();
    BitSet machines = new BitSet();
    int count = 0;
    for (int place : fastestFirst(ranked)) {
      Machine machine = ranked.get(place).machine();
      if (count < wanted
          && (count < needed || machine.grade() <= slowest)
          && (machine.tag() == 0 || !machines.get(machine.tag()))) {
        machines.set(machine.tag());
        chosen.set(place);
        count++;
      }
    }
    for (int least = Housing.isOneMachine(ranked) ? wanted : needed; count < least; count++) {
      chosen.set(chosen.nextClearBit(0));
    }
    return chosen;
  }

  /** After the head. A site's ranks are in that order already, but those of heads are not. */
  private static List<Integer> fastestFirst(List<Member> ranked) {
    return IntStream.range(0, ranked.size())
        .boxed()
        .sorted(Comparator.comparingInt(at -> at == 0 ? -1 : ranked.get(at).machine().grade()))
        .toList();
  }

  /** Two at least, so that a head can be relieved. */
  private static int shareOf(int size, int oneIn) {
    return Math.min(size, Math.clamp(Math.ceilDiv(size, oneIn), 2, MANY));
  }

  /** The head first. */
  List<Member> forwarders() {
    return forwarding.stream().mapToObj(ranked::get).toList();
  }

  /** The parent of that member, which is not the first. */
  Member parentOf(Member child, Loyalty loyalty) {
    if (housing.leaderOf(child) instanceof Member leader) {
      return leader;
    }
    int place = ranked.indexOf(child);
    if (place == 1) {
      // The head's successor must be the first to miss it (T5), even if a whole machine is lost.
      return ranked.getFirst();
    }
    if (!forwarding.get(1) && placed.getFirst().free > 2) {
      // That is one of the head's places, unless it has hardly any.
      placed.getFirst().free--;
    }
    placeForwardersBefore(forwarding.get(place) ? place : ranked.size());
    if (forwarding.get(place)) {
      return parentOfForwarder(ranked.get(place), loyalty, false).member;
    }
    for (int at = forwarding.nextClearBit(2); at < place; at = forwarding.nextClearBit(at + 1)) {
      parentOfLeaf(ranked.get(at), Loyalty.NONE).free--;
    }
    return parentOfLeaf(ranked.get(place), loyalty).member;
  }

  /**
   * Who should feed that mate in its leader's place, now that their machine is so busy, if anybody.
   * It takes nobody's place, since only the mate knows that figure.
   */
  @Nullable Member reliefFor(Member mate, int percent, Loyalty loyalty) {
    if (!(housing.leaderOf(mate) instanceof Member leader)) {
      return null;
    }
    placeForwardersBefore(ranked.size());
    Member best = null;
    double least = priceAt(percent) * loyalty.discountFor(leader);
    for (Forwarder each : placed) {
      double theirs = priceAt(loads.percentOf(each.member)) * (1 + 2 * draw(mate.rank(), each));
      double cost = (priceAt(Shape.FULL_PERCENT) + theirs) * loyalty.discountFor(each.member);
      if (cost < least && each.member.machine().tag() != mate.machine().tag()) {
        least = cost;
        best = each.member;
      }
    }
    return best;
  }

  /**
   * The same as for a forwarder, for the head of another site, which hangs from this one. It takes
   * nobody's place.
   */
  Member parentOfGuest(Member guest, Loyalty loyalty) {
    placeForwardersBefore(ranked.size());
    return parentOfForwarder(guest, loyalty, true).member;
  }

  /** For a guest that has come to spare its own parent, so that load counts and depth does not. */
  Member cheapestFor(Member guest, Loyalty loyalty) {
    placeForwardersBefore(ranked.size());
    return Collections.min(
            placed,
            Comparator.comparingDouble(each ->
                each.price
                    * (LEAST_DRAW + draw(guest.rank(), each))
                    * loyalty.discountFor(each.member)))
        .member;
  }

  private void placeForwardersBefore(int end) {
    for (int at = forwarding.nextSetBit(1);
        at > 0 && at < end;
        at = forwarding.nextSetBit(at + 1)) {
      Member member = ranked.get(at);
      Forwarder parent = parentOfForwarder(member, Loyalty.NONE, false);
      parent.free--;
      placed.add(
          new Forwarder(member, priceOf(member), parent.depth + 1, narrow ? NARROW_FAN : WIDE_FAN));
    }
  }

  private Forwarder parentOfForwarder(Member child, Loyalty loyalty, boolean isGuest) {
    Forwarder best = placed.getFirst();
    double least = Double.POSITIVE_INFINITY;
    for (Forwarder each : placed) {
      double cost = each.levelPrice * (1 + (LEVEL_FACTOR - 1) * draw(child.rank(), each));
      cost *= loyalty.discountFor(each.member);
      if ((isGuest || each.free > 0) && cost < least) {
        least = cost;
        best = each;
      }
    }
    return best;
  }

  /**
   * For one that does not forward. Whichever member leads a machine prefers the same forwarder, so
   * that the machine's packets come in few bursts. Its mates would go a level down with it.
   */
  private Forwarder parentOfLeaf(Member child, Loyalty loyalty) {
    int tag = onOneMachine ? 0 : child.machine().tag();
    boolean hasMates = housing.hasMates(child);
    Forwarder best = placed.getFirst();
    double least = Double.POSITIVE_INFINITY;
    for (Forwarder each : placed) {
      boolean local = tag != 0 && tag == each.member.machine().tag();
      double draw = local ? LOCAL_DRAW : draw(tag == 0 ? child.rank() : tag, each);
      double cost =
          each.price * (draw + (hasMates ? LEAST_DRAW + each.depth : flatness * each.depth));
      cost *= loyalty.discountFor(each.member);
      if (each.free > 0 && cost < least) {
        least = cost;
        best = each;
      }
    }
    return best;
  }

  /** From 0 to 1, and the same whoever else comes or goes. */
  private double draw(long child, Forwarder parent) {
    return (affinity.applyAsLong(child, parent.member.rank()) >>> 11) * 0x1p-53;
  }

  private double priceOf(Member member) {
    int grades = member.machine().grade() - ranked.getFirst().machine().grade();
    return priceAt(loads.percentOf(member))
        * StrictMath.pow(2, DOUBLINGS_A_GRADE * Math.min(grades, GRADES_APART));
  }

  /** As in a queue, the last points of room count for much more than the first. */
  private static double priceAt(int percent) {
    double strain = Math.max(0, percent - Occupancy.AT_EASE);
    return StrictMath.pow(2, strain * strain / SQUARED_POINTS_A_DOUBLING);
  }
}

package harrow.lab.check;

import harrow.lab.record.Promise;
import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Promise 3: all deliver prefixes of one order, and those who move together deliver the same. */
final class Order {
  private Order() {}

  static void check(Evidence evidence) {
    for (View view : evidence.views.values()) {
      checkPrefixes(evidence, view);
      checkTransitions(evidence, view);
    }
  }

  private static void checkPrefixes(Evidence evidence, View view) {
    List<Holding> distinct = view.distinctDeliveries();
    Holding longest = distinct.getFirst();
    for (int i = 1; i < distinct.size(); i++) {
      Holding other = distinct.get(i);
      int seq =
          1
              + Arrays.mismatch(
                  longest.tenure().delivered().trail(), other.tenure().delivered().trail());
      Holding rival = seq > 0 && seq <= other.count() ? longest : distinct.get(i - 1);
      if (rival.count() == other.count() || (seq > 0 && seq <= other.count())) {
        int at = seq > 0 ? Math.min(seq, other.count()) : other.count();
        evidence.breach(
            Promise.ONE_ORDER,
            view.firstUs(),
            "%s and %s delivered different messages in view %s by seq %d%s"
                .formatted(rival.me(), other.me(), view.id(), at, claims(evidence, view, at)));
      }
    }
  }

  /** Whose messages had this place, by their senders' own deliveries. */
  private static String claims(Evidence evidence, View view, int seq) {
    SeatRecord.Echo place = new SeatRecord.Echo(view.id(), seq);
    List<String> claims = new ArrayList<>();
    for (SeatRecord seat : evidence.seats.values()) {
      IntStream.range(0, seat.sends().size())
          .filter(serial -> place.equals(seat.sends().get(serial).echo()))
          .forEach(serial -> claims.add("message " + serial + " of " + evidence.name(seat.node())));
    }
    return claims.isEmpty() ? "" : " (" + Rosters.some(claims) + ")";
  }

  private static void checkTransitions(Evidence evidence, View view) {
    Map<String, List<Holding>> byOrigin = new LinkedHashMap<>();
    for (Holding holder : view.holders()) {
      String origin = holder.previous().map(Holding::view).orElse("the join of " + holder.me());
      byOrigin.computeIfAbsent(origin, _ -> new ArrayList<>()).add(holder);
    }
    for (List<Holding> movers : byOrigin.values()) {
      checkSameDeliveries(evidence, view, movers);
      Set<List<String>> tried = Collections.newSetFromMap(new IdentityHashMap<>());
      for (Holding mover : movers) {
        if (tried.add(mover.tenure().movedWith())) {
          checkMovedWith(evidence, view, mover, movers);
        }
      }
    }
  }

  private static void checkSameDeliveries(Evidence evidence, View view, List<Holding> movers) {
    List<Holding> before = movers.stream().flatMap(mover -> mover.previous().stream()).toList();
    before.stream()
        .filter(other -> other.count() != before.getFirst().count())
        .findFirst()
        .ifPresent(other ->
            evidence.breach(
                Promise.ONE_ORDER,
                view.firstUs(),
                "%s and %s both moved from view %s to view %s, but delivered up to seq %d and %d in it"
                    .formatted(
                        before.getFirst().me(),
                        other.me(),
                        other.view(),
                        view.id(),
                        before.getFirst().count(),
                        other.count())));
  }

  private static void checkMovedWith(
      Evidence evidence, View view, Holding mover, List<Holding> movers) {
    Set<String> claimed = new TreeSet<>(mover.tenure().movedWith());
    Set<String> together =
        movers.stream().map(Holding::me).collect(Collectors.toCollection(TreeSet::new));
    Predicate<String> wasWithIt =
        mover
            .previous()
            .<Predicate<String>>map(from -> evidence.view(from.view()).roster()::lists)
            .orElse(mover.me()::equals);
    List<String> wrong =
        claimed.stream()
            .filter(m ->
                !view.roster().lists(m)
                    || !wasWithIt.test(m)
                    || (view.byMember().containsKey(m) && !together.contains(m)))
            .toList();
    List<String> omitted =
        together.stream().filter(m -> together.size() > 1 && !claimed.contains(m)).toList();
    String who = "moved_with of %s in view %s ".formatted(mover.me(), view.id());
    if (!wrong.isEmpty()) {
      evidence.breach(
          Promise.ONE_ORDER,
          view.firstUs(),
          who + "names " + Rosters.some(wrong) + ", who did not come with it");
    }
    if (!omitted.isEmpty()) {
      evidence.breach(
          Promise.ONE_ORDER,
          view.firstUs(),
          who + "omits " + Rosters.some(omitted) + ", who came from the same view");
    }
  }
}

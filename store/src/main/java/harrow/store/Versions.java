package harrow.store;

import harrow.crypto.Credential;
import harrow.store.Ancestry.Entry;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All the records of one key, and what follows from them (X12). Only a device that has seen its own
 * value deletes it. Whatever another device puts lies above or beside it.
 */
final class Versions {
  /** Honest devices need one, and one more for each disk that has put the key knowing no other. */
  private static final int MAX_OF_DEVICE = 8;

  /**
   * An ancestry names so many of each sort besides those that it must. They spare a false conflict
   * if a member returns with an old value, or if the value that had seen them is revoked.
   */
  static final int SPARE_ENTRIES = 8;

  /** Highest first. */
  private final List<Held> all;

  Versions(List<Held> records) {
    all =
        records.stream()
            .sorted(Comparator.comparing(Held::record, SignedRecord.ORDER).reversed())
            .toList();
  }

  List<Held> all() {
    return all;
  }

  /** The record with the highest stamp. */
  @Nullable Held top() {
    return all.isEmpty() ? null : all.getFirst();
  }

  Versions without(Predicate<Held> gone) {
    return new Versions(all.stream().filter(gone.negate()).toList());
  }

  /** What is kept once that record has come, which may itself be obsolete. */
  Versions with(Held offered) {
    if (all.stream().anyMatch(held -> isSame(held, offered) || obsoletes(held, offered))) {
      return this;
    }
    Versions more =
        new Versions(
            Stream.concat(
                    Stream.of(offered), all.stream().filter(held -> !obsoletes(offered, held)))
                .toList());
    List<Held> surplus =
        more.all.stream()
            .filter(held -> isOf(held, offered.author()) && isOf(offered, held.author()))
            .filter(held -> isVoiding(held) == isVoiding(offered))
            .skip(MAX_OF_DEVICE)
            .toList();
    return surplus.contains(offered) ? this : more.without(surplus::contains);
  }

  private static boolean isSame(Held one, Held other) {
    return SignedRecord.ORDER.compare(one.record(), other.record()) == 0;
  }

  private static boolean obsoletes(Held later, Held earlier) {
    SignedRecord record = later.record();
    if (!record.beats(earlier.record())) {
      return false;
    }
    if (laneOf(later).equals(laneOf(earlier))) {
      return true;
    }
    boolean hasSeen =
        entryOf(later).equals(entryOf(earlier)) || isSeen(earlier, seenBy(List.of(later)));
    return isOf(earlier, later.author())
        && (record.stamp().equals(earlier.record().stamp())
            || (hasSeen && !isVoiding(later) && !isVoiding(earlier)));
  }

  /** A stolen credential has no say over the values of a later one. */
  private static boolean isOf(Held held, Credential device) {
    return held.author().name().equals(device.name())
        && held.author().generation() <= device.generation();
  }

  /** Tells the slots of a key apart. Earlier formats had only one, whose lane is empty. */
  static String laneOf(Held held) {
    if (held.record().sharesSlot()) {
      return "";
    }
    return StandIn.voiding(held) instanceof StandIn voiding
        ? "revoked " + voiding.device()
        : held.author().name() + " " + held.author().generation() + " " + entryOf(held).writer();
  }

  private static boolean isVoiding(Held held) {
    return StandIn.voiding(held) != null;
  }

  /** What clients have put, highest first. */
  List<Held> values() {
    return all.stream().filter(held -> !isVoiding(held)).toList();
  }

  /** The values that no other is known to have seen, highest first. */
  List<Held> heads() {
    Map<Long, Long> seen = seenBy(values());
    return values().stream().filter(value -> !isSeen(value, seen)).toList();
  }

  /** Whether another has seen that value, or may have before its device was revoked. */
  boolean showReplaced(Held value) {
    long timeUs = value.record().stamp().timeUs();
    return isSeen(value, seenBy(values()))
        || all.stream()
            .anyMatch(held -> isVoiding(held) && held.record().stamp().timeUs() >= timeUs);
  }

  /** For each writer, the time up to which one of these has seen its values. */
  private static Map<Long, Long> seenBy(List<Held> values) {
    Map<Long, Long> seen = new HashMap<>();
    for (Held value : values) {
      Ancestry ancestry = value.record().ancestryOrNone();
      // A put is stamped after all that it has seen, so a liar cannot name what is yet to come.
      long beforeUs = value.record().stamp().timeUs() - 1;
      seen.merge(ancestry.writer(), beforeUs, Math::max);
      ancestry
          .entries()
          .forEach(
              entry -> seen.merge(entry.writer(), Math.min(entry.timeUs(), beforeUs), Math::max));
    }
    return seen;
  }

  private static boolean isSeen(Held value, Map<Long, Long> seen) {
    Entry entry = entryOf(value);
    return entry.timeUs() <= seen.getOrDefault(entry.writer(), -1L);
  }

  private static Entry entryOf(Held value) {
    return new Entry(value.record().ancestryOrNone().writer(), value.record().stamp().timeUs());
  }

  /**
   * The ancestry of a put over all of these. It must name this device's values, which it deletes,
   * and each other that no value which stays has seen.
   */
  Ancestry ancestryFor(long writer, Credential self, int maxEntries) {
    List<Held> own = values().stream().filter(value -> isOf(value, self)).toList();
    Versions foreign = without(own::contains);
    List<Ancestry> earlier = own.stream().map(value -> value.record().ancestryOrNone()).toList();
    Map<Long, Long> latest = seenBy(own);
    values().stream()
        .map(Versions::entryOf)
        .forEach(entry -> latest.merge(entry.writer(), entry.timeUs(), Math::max));

    Set<Long> named = new LinkedHashSet<>(writersOf(own));
    named.addAll(writersOf(foreign.heads()));
    if (latest.containsKey(Ancestry.EARLIER_FORMATS)) {
      // Any member may yet bring such a value, from any device.
      named.add(Ancestry.EARLIER_FORMATS);
    }
    List<Long> earlierRuns =
        earlier.stream().flatMap(each -> each.own().stream()).map(Entry::writer).toList();
    earlierRuns.stream().limit(SPARE_ENTRIES).forEach(named::add);
    writersOf(foreign.values()).stream().limit(SPARE_ENTRIES).forEach(named::add);
    named.remove(writer);

    Map<Boolean, List<Entry>> byOwn =
        named.stream()
            .filter(latest::containsKey)
            .limit(maxEntries)
            .map(each -> new Entry(each, latest.getOrDefault(each, 0L)))
            .collect(
                Collectors.partitioningBy(entry ->
                    writersOf(own).contains(entry.writer())
                        || earlierRuns.contains(entry.writer())));
    return new Ancestry(
        writer, byOwn.getOrDefault(true, List.of()), byOwn.getOrDefault(false, List.of()));
  }

  private static List<Long> writersOf(List<Held> values) {
    return values.stream().map(value -> entryOf(value).writer()).toList();
  }
}

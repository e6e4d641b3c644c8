package harrow.cli.talk;

import harrow.cli.front.Ink;
import harrow.cli.front.Words;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells of joins, leaves, splits, merges, gaps and forgeries in plain sentences. */
final class Narrator {
  /** 8 MiB at most. Overflow forgets the oldest, whose forgery is then told without its words. */
  private static final int MOST_QUOTABLE = 128;

  private final Queue<Event.Message> unproved = new ArrayDeque<>();
  private final Function<String, List<String>> missingFrom;
  private final Map<String, Event.View> views = new ConcurrentHashMap<>();
  private final Map<String, List<String>> lost = new ConcurrentHashMap<>();

  /** The view in which each group's missing were last asked for at an outcome. */
  private final Map<String, String> askedIn = new ConcurrentHashMap<>();

  private final Predicate<String> knowsAllMissing;

  /** The latest view of each group in which the node was found to know all who are missing. */
  private final Map<String, String> completeIn = new ConcurrentHashMap<>();

  /** Takes ways to learn who belongs to a group and is away, and whether those are all. */
  Narrator(Function<String, List<String>> missingFrom, Predicate<String> knowsAllMissing) {
    this.missingFrom = missingFrom;
    this.knowsAllMissing = knowsAllMissing;
  }

  static Narrator asking(Client aside) {
    GroupLookup lookup = new GroupLookup(aside);
    Set<String> awaited = ConcurrentHashMap.newKeySet();
    return new Narrator(
        lookup::missing,
        group -> {
          if (awaited.add(group)) {
            lookup.awaitAllMissing(group);
          }
          return lookup.knowsAllMissing(group);
        });
  }

  Optional<String> tell(Event event) {
    return switch (event) {
      case Event.View view -> Optional.of(change(view));
      case Event.Gap gap -> Optional.of(warning(gap));
      case Event.Forgery forgery -> Optional.of(warning(forgery));
      case Event.Message message -> {
        if (!message.proved() && unproved.add(message) && unproved.size() > MOST_QUOTABLE) {
          unproved.remove();
        }
        yield Optional.empty();
      }
      case Event.Disconnected _ -> Optional.of("The node has stopped. Waiting for it to return.");
      case Event.Problem(String reason) -> Optional.of("The node says: " + reason);
      case Event.Left left -> {
        views.remove(left.group());
        yield Optional.empty();
      }
      case Event.Connected _, Event.Rekeying _ -> Optional.empty();
    };
  }

  static Ink ink(Event event) {
    return switch (event) {
      case Event.Forgery _ -> Ink.BAD;
      case Event.Gap _ -> Ink.WARN;
      default -> Ink.NOTE;
    };
  }

  private String warning(Event.Forgery forgery) {
    String who = "Forgery: " + forgery.from().name();
    String what = forgery.seq() == 0 ? "the order of earlier messages" : "an earlier message";
    return unproved.stream()
        .filter(message -> message.view().equals(forgery.view()) && message.seq() == forgery.seq())
        // A member can object to any number, but can disown only what bore its own name.
        .filter(message -> message.from().equals(forgery.from()))
        .map(message -> Words.payload(message.payload()))
        .map(words -> who + " did not send this in " + forgery.group() + ": " + words)
        .findFirst()
        .orElse(who + " disowns " + what + " in " + forgery.group() + ". Trust no unproved name.");
  }

  private static String warning(Event.Gap gap) {
    String who = Words.list(gap.devices());
    return switch (gap.reason()) {
      case Event.Gap.SPLIT ->
          "Split: lost touch with %s. You may be missing messages in %s."
              .formatted(who, gap.group());
      case Event.Gap.MERGE ->
          "Merged: back in touch with %s. You may have missed messages in %s."
              .formatted(who, gap.group());
      default -> "Reconnected. You may have missed messages in %s.".formatted(gap.group());
    };
  }

  /** Whether {@link #away}, if it is asked next, leaves nobody out. A lone node cannot know. */
  boolean knowsAllAway(String group, Outcome outcome) {
    if (!(outcome instanceof Outcome.Confirmed sent) || sent.alone()) {
      return false;
    }
    if (!sent.view().equals(completeIn.get(group)) && knowsAllMissing.test(group)) {
      completeIn.put(group, sent.view());
      askedIn.remove(group);
    }
    return sent.view().equals(completeIn.get(group));
  }

  /**
   * The names that were in no position to get a message. Its outcome may follow a heal, so these
   * are not only the missing, but also those who have come since its view. Any thread may ask.
   */
  List<String> away(String group, Outcome outcome) {
    Event.View latest = views.get(group);
    if (latest == null || !(outcome instanceof Outcome.Confirmed sent)) {
      return lost.getOrDefault(group, List.of());
    }
    if (!sent.view().equals(askedIn.put(group, sent.view()))) {
      // A newcomer is told who is missing after its first view, and before its first outcome.
      lost.merge(group, missingFrom.apply(group), Narrator::union);
    }
    List<String> missing = lost.getOrDefault(group, List.of());
    List<String> reached = Words.names(sent.reached());
    List<String> present = names(latest.members(), member -> !sent.missing().contains(member));
    return union(missing, present).stream().filter(name -> !reached.contains(name)).toList();
  }

  private static List<String> union(List<String> some, List<String> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
  }

  private String change(Event.View view) {
    List<String> missing = missingFrom.apply(view.group());
    List<String> wasLost = lost.getOrDefault(view.group(), List.of());
    lost.put(view.group(), missing);
    Event.View before = views.put(view.group(), view);
    String key = Words.key(view.keyId());
    if (before == null) {
      List<String> others = names(view.members(), member -> !member.equals(view.me()));
      return others.isEmpty()
          ? "You are alone in %s. Key %s.".formatted(view.group(), key)
          : "You are in %s with %s. Key %s.".formatted(view.group(), Words.list(others), key);
    }
    List<String> here = Words.names(view.members());
    List<String> gone = names(before.members(), member -> !here.contains(member.name()));
    List<String> came = names(view.members(), member -> !before.members().contains(member));
    List<String> parts = new ArrayList<>();
    add(parts, "Away: %s.", gone, missing::contains);
    add(parts, "%s left.", gone, name -> !missing.contains(name));
    add(parts, "Back: %s.", came, wasLost::contains);
    add(parts, "%s joined.", came, name -> !wasLost.contains(name));
    parts.add(
        here.size() == 1
            ? "You are alone in %s.".formatted(view.group())
            : "%d in %s.".formatted(here.size(), view.group()));
    parts.add("New key " + key + ".");
    return String.join(" ", parts);
  }

  private static List<String> names(Collection<Member> members, Predicate<Member> which) {
    return Words.names(members.stream().filter(which).toList());
  }

  private static void add(
      List<String> parts, String sentence, List<String> names, Predicate<String> which) {
    List<String> chosen = names.stream().filter(which).toList();
    if (!chosen.isEmpty()) {
      parts.add(sentence.replace("%s", Words.list(chosen)));
    }
  }
}

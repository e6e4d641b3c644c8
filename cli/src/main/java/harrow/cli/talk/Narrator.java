package harrow.cli.talk;

import harrow.cli.front.Ink;
import harrow.cli.front.Words;
import harrow.client.Event;
import harrow.client.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Tells of joins, leaves, splits, merges, gaps and forgeries in plain sentences. */
final class Narrator {
  /** 8 MiB at most. Overflow forgets the oldest, whose forgery is then told without its words. */
  private static final int MOST_QUOTABLE = 128;

  private final Queue<Event.Message> unproved = new ArrayDeque<>();

  private final Map<String, Event.View> views = new ConcurrentHashMap<>();

  /** As each view began. A first joiner may be missed for a moment before the next. */
  private final Map<String, List<String>> lost = new ConcurrentHashMap<>();

  /** The command's client must keep it up to date. */
  final Absences absences = new Absences();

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

  private String change(Event.View view) {
    List<String> missing = absences.from(view.group(), view.view()).missing();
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

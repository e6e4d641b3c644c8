package harrow.protocol.transcript;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Puts events into words. Views and keys are numbered as they appear, and each new incarnation of a
 * node takes one more prime, so two things read the same exactly when they are the same.
 */
final class Narrator {
  private final Map<String, List<String>> seen = new HashMap<>();
  private final List<String> sends = new ArrayList<>();

  /** Returns a token for the send. */
  long noteSend(String text) {
    sends.add(text);
    return sends.size() - 1;
  }

  /** Nodes that were told just the same share their lines. Outcomes follow, in order of sending. */
  List<String> tell(Map<String, List<Event>> eventsByNode) {
    Map<List<String>, List<String>> nodesByStory = new LinkedHashMap<>();
    eventsByNode.forEach((node, events) -> {
      List<String> story =
          events.stream().filter(e -> !(e instanceof Event.Outcome)).map(this::tell).toList();
      nodesByStory.computeIfAbsent(story, _ -> new ArrayList<>()).add(node);
    });
    List<String> lines = new ArrayList<>();
    nodesByStory.forEach(
        (story, nodes) -> story.forEach(line -> lines.add(String.join(" ", nodes) + ": " + line)));

    Map<Long, List<String>> outcomes = new TreeMap<>();
    for (List<Event> events : eventsByNode.values()) {
      for (Event event : events) {
        if (event instanceof Event.Outcome outcome) {
          outcomes.computeIfAbsent(outcome.token(), _ -> new ArrayList<>()).add(tell(outcome));
        }
      }
    }
    outcomes.values().forEach(lines::addAll);
    return lines;
  }

  String tell(Event event) {
    return switch (event) {
      case Event.View view -> tellView(view) + ", moved with " + members(view.movedWith());
      case Event.Missing missing -> "misses " + missing.absence().missing();
      case Event.Unheard unheard -> "may have missed " + unheard.devices();
      case Event.Rekeying _ -> "rekeying";
      case Event.Message message ->
          "%s #%d from %s \"%s\""
              .formatted(
                  view(message.view()),
                  message.seq(),
                  member(message.from()),
                  new String(message.payload().bytes(), UTF_8));
      case Event.Outcome outcome ->
          "\"%s\" is %s".formatted(sends.get((int) outcome.token()), result(outcome.result()));
      case Event.Forgery forgery -> "disowned " + view(forgery.view()) + " #" + forgery.seq();
      case Event.Left left -> left.confirmed() ? "left, confirmed" : "left, unconfirmed";
    };
  }

  String tellView(Event.View view) {
    return "%s %s under K%d"
        .formatted(view(view.view()), members(view.members()), 1 + place("/key", view.keyId()));
  }

  private String result(Result result) {
    return switch (result) {
      case Result.Stable stable -> "stable as " + view(stable.view()) + " #" + stable.seq();
      case Result.Partial partial ->
          "partial as %s #%d, missing %s"
              .formatted(view(partial.view()), partial.seq(), members(partial.missing()));
      case Result.Unknown unknown -> "unknown in " + view(unknown.view());
      case Result.Refused _ -> "refused";
    };
  }

  private String view(String id) {
    return "V" + (1 + place("/view", id));
  }

  private String members(List<String> labels) {
    return labels.stream().map(this::member).sorted().collect(joining(" ", "{", "}"));
  }

  private String member(String label) {
    String name = label.substring(0, label.indexOf('/'));
    return name + "'".repeat(place(name, label));
  }

  private int place(String kind, String value) {
    List<String> values = seen.computeIfAbsent(kind, _ -> new ArrayList<>());
    if (!values.contains(value)) {
      values.add(value);
    }
    return values.indexOf(value);
  }
}

package harrow.cli.front;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.client.Outcome;
import harrow.client.Receipts;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Kept messages and their receipts, for people and as JSON. */
public final class KeptWords {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss").withZone(ZoneId.systemDefault());

  private KeptWords() {}

  public static String time(Instant instant) {
    return TIME.format(instant);
  }

  public static String sender(KeptMessage message) {
    return message.from() + (message.proved() ? ":" : " (unproved):");
  }

  /** Its key, its text and its file, on one line. */
  public static String body(KeptMessage message) {
    String key = message.key().map(name -> Words.plain(name) + " = ").orElse("");
    return key
        + Words.payload(message.payload())
        + file(message).map(" "::concat).orElse("")
        + conflict(message).map(words -> Ink.WARN.on(" (" + words + ")")).orElse("");
  }

  private static Optional<String> file(KeptMessage message) {
    return message
        .file()
        .map(each ->
            "[file %s, %s: harrow get %s %s]"
                .formatted(
                    Words.plain(each.name()), size(each.bytes()), message.group(), message.id()));
  }

  private static Optional<String> conflict(KeptMessage message) {
    return message.conflicts().isEmpty()
        ? Optional.of("may be older than others of " + message.from() + " that came before it")
            .filter(_ -> message.unordered())
        : Optional.of(
            "conflicts with %s, and it is not known which is the later"
                .formatted(String.join(", ", message.conflicts())));
  }

  /** What a person must be told of a message whose bare payload goes to a program. */
  public static List<String> asides(KeptMessage message) {
    List<String> lines = new ArrayList<>();
    if (message.mayBeStale()) {
      String what =
          Character.toUpperCase(staleness(message).charAt(0)) + staleness(message).substring(1);
      lines.add("%s: %s sent this at %s.".formatted(what, message.from(), time(message.sent())));
    }
    doubt(message).ifPresent(lines::add);
    conflict(message).ifPresent(words -> lines.add("This " + words + "."));
    file(message).ifPresent(file -> lines.add("This is only the caption of " + file));
    return lines;
  }

  private static String staleness(KeptMessage message) {
    if (message.expiresIn().isZero()) {
      return "expired";
    }
    if (!message.freshFor().isZero()) {
      return "late";
    }
    return message.late() ? "late, and may have expired" : "may have expired";
  }

  /** A warning for a message whose author is in doubt. */
  public static Optional<String> doubt(KeptMessage message) {
    return message.proved()
        ? Optional.empty()
        : Optional.of(
            "Unproved: %s has been revoked, or may not have sent this.".formatted(message.from()));
  }

  /** A warning, and a space after it, for a message that may no longer be true. */
  public static String lateness(KeptMessage message) {
    return message.mayBeStale()
        ? Ink.WARN.on("(%s, sent %s)".formatted(staleness(message), time(message.sent()))) + " "
        : "";
  }

  /** What a person must be told of an event that is no message. */
  public static Optional<String> warning(KeptEvent event) {
    return switch (event) {
      case KeptEvent.Expired gap ->
          Optional.of(
              "Kept messages from %s in %s %s."
                  .formatted(Words.list(gap.authors()), gap.group(), fate(gap.reason())));
      case KeptEvent.Failed failed ->
          Optional.of(
              "You may be missing kept messages in %s: %s."
                  .formatted(failed.group(), failed.reason()));
      case KeptEvent.Arrived _, KeptEvent.Live _, KeptEvent.UpToDate _ -> Optional.empty();
    };
  }

  private static String fate(String reason) {
    return switch (reason) {
      case "expired" -> "expired before you got them";
      case "revoked" -> "are withheld, since their author has been revoked";
      case "out_of_reach" -> "were skipped, since no holder was within reach. They may still come";
      case "may_have_belonged" ->
          "left this device out, and may have been sent after it had joined";
      case "damaged" -> "were damaged on this node's disk. They may be fetched again";
      case "pending" -> "have yet to reach this node";
      default -> "are missing (" + Words.plain(reason) + ")";
    };
  }

  /** What became of a kept send, given those who were away. */
  public static String outcome(Outcome outcome, List<String> away) {
    if (!(outcome instanceof Outcome.Confirmed sent)) {
      return Ink.WARN.on("kept: it is on this node's disk, and on its way to the others");
    }
    List<String> reached = Words.names(sent.reached());
    List<String> owed =
        Stream.concat(Words.names(sent.missing()).stream(), away.stream())
            .distinct()
            .sorted()
            .toList();
    if (owed.isEmpty()) {
      return sent.alone()
          ? Ink.WARN.on("kept, but for nobody else: this node knows of no other member")
          : Ink.GOOD.on("kept: reached " + reached.size() + " members");
    }
    return Ink.WARN.on(
        "kept: "
            + (sent.alone()
                ? "only on this node's disk so far"
                : "reached " + reached.size() + " members")
            + "; owed to "
            + Words.list(owed));
  }

  public static String receipts(Receipts receipts) {
    String stored = "on the disks of " + String.join(", ", receipts.stored());
    List<String> waiting =
        receipts.waiting().stream()
            .map(name ->
                receipts.fileBytes().get(name) instanceof Long bytes
                    ? name + " (has " + size(bytes) + ")"
                    : name)
            .toList();
    return waiting.isEmpty()
        ? Ink.GOOD.on(stored + "; owed to nobody")
        : Ink.WARN.on(stored + "; no receipt from " + String.join(", ", waiting));
  }

  public static String size(long bytes) {
    return bytes < 1000
        ? Words.count(bytes, "byte")
        : bytes < 1_000_000
            ? bytes / 1000 + " kB"
            : String.format(Locale.ROOT, "%.1f MB", bytes / 1e6);
  }

  public static ObjectNode json(KeptMessage message) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("group", message.group())
            .put("id", message.id())
            .put("from", message.from())
            .put("proved", message.proved())
            .put("late", message.late())
            .put("sent_ms", message.sent().toEpochMilli())
            .put("received_ms", message.received().toEpochMilli())
            .put("expires_ms", message.expiresIn().toMillis())
            .put("fresh_ms", message.freshFor().toMillis());
    message.key().ifPresent(key -> json.put("key", key));
    if (message.unordered()) {
      json.put("unordered", true);
    }
    if (!message.conflicts().isEmpty()) {
      json.putPOJO("conflicts", message.conflicts());
    }
    message.file().ifPresent(file -> json.set("file", Json.of(file)));
    return Json.withPayload(json, message.payload());
  }

  public static ObjectNode json(KeptEvent event) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    return switch (event) {
      case KeptEvent.Arrived arrived -> json.put("event", "kept").setAll(json(arrived.message()));
      case KeptEvent.Live live ->
          Json.event(live.delivery()).setAll(json(live.message()).<ObjectNode>without("from"));
      case KeptEvent.Expired gap ->
          json.put("event", "gap")
              .put("group", gap.group())
              .put("reason", gap.reason())
              .putPOJO("devices", gap.authors());
      case KeptEvent.UpToDate end -> json.put("event", "log_end").setAll(Json.of(end));
      case KeptEvent.Failed failed -> json.put("event", "keeping_failed").setAll(Json.of(failed));
    };
  }
}

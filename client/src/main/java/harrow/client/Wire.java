package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The socket's JSON, to and from this package's types. Unknown fields are ignored. */
final class Wire {
  private Wire() {}

  static ObjectNode request(String op) {
    return JsonNodeFactory.instance.objectNode().put("op", op);
  }

  /** The node's clock began at {@code originMs} on the client's. */
  static ObjectNode send(String ref, Send send, long originMs) {
    ObjectNode json =
        request("send")
            .put("group", send.group())
            .put("ref", ref)
            .put("hold_ms", TimeUnit.MILLISECONDS.convert(send.hold()))
            .put("min_members", send.minMembers())
            .put("priority", send.priority().name().toLowerCase(Locale.ROOT));
    if (!send.countsVisitors()) {
      json.put("count_passing", false);
    }
    send.view().ifPresent(view -> json.put("view", view));
    send.chain().ifPresent(name -> json.put("chain", name));
    send.token().ifPresent(token -> json.put("once", token));
    send.dateMs().ifPresent(dateMs -> json.put("date_ms", dateMs - originMs));
    return withPayload(json, send.payload());
  }

  static ObjectNode withPayload(ObjectNode json, Payload payload) {
    return switch (payload) {
      case Payload.Text(String text) -> json.put("text", text);
      case Payload.Data(byte[] bytes) -> json.put("data", bytes);
    };
  }

  static Event.View view(JsonNode json) {
    return new Event.View(
        text(json, "group"),
        text(json, "view"),
        Member.parse(text(json, "me")),
        members(json, "members"),
        members(json, "moved_with"),
        text(json, "key_id"),
        json.path("next_seq").asLong(1));
  }

  static Absence absence(JsonNode json) {
    return new Absence(
        text(json, "group"),
        text(json, "view"),
        texts(json, "missing"),
        json.path("missing_complete").asBoolean(),
        texts(json, "passing"),
        texts(json, "unconfirmed"));
  }

  static Event.Gap gap(JsonNode json) {
    return new Event.Gap(
        text(json, "group"), text(json, "view"), text(json, "reason"), texts(json, "devices"));
  }

  static Event.Message message(JsonNode json, long originMs) {
    return new Event.Message(
        text(json, "group"),
        text(json, "view"),
        json.path("seq").asLong(),
        Member.parse(text(json, "from")),
        json.path("proved").asBoolean(),
        payload(json),
        date(json, "date_ms", originMs),
        date(json, "sure_date_ms", originMs),
        date(json, "earliest_date_ms", originMs),
        json.path("presumed").asBoolean());
  }

  static Payload payload(JsonNode json) {
    return json.has("text")
        ? new Payload.Text(text(json, "text"))
        : new Payload.Data(Base64.getDecoder().decode(text(json, "data")));
  }

  static Event.Forgery forgery(JsonNode json) {
    return new Event.Forgery(
        text(json, "group"),
        text(json, "view"),
        json.path("seq").asLong(),
        Member.parse(text(json, "from")));
  }

  private static OptionalLong date(JsonNode json, String field, long originMs) {
    return json.has(field)
        ? OptionalLong.of(originMs + json.get(field).asLong())
        : OptionalLong.empty();
  }

  static Event.Left left(JsonNode json) {
    return new Event.Left(
        text(json, "group"), text(json, "reason"), json.path("confirmed").asBoolean());
  }

  /**
   * Reads an outcome, given the members of the view that it names, or none if it was never seen.
   */
  static Outcome outcome(JsonNode json, List<Member> members) {
    String view = text(json, "view");
    long seq = json.path("seq").asLong();
    return switch (text(json, "result")) {
      // A client that is put out can miss the view, and then cannot say who was reached.
      case String result when members.isEmpty() && !result.equals("refused") ->
          new Outcome.Unknown();
      case "stable" -> new Outcome.Stable(view, seq, members);
      case "partial" -> {
        List<Member> missing = members(json, "missing");
        List<Member> reached = members.stream().filter(m -> !missing.contains(m)).toList();
        yield new Outcome.Partial(view, seq, reached, missing);
      }
      case "refused" -> new Outcome.Refused(text(json, "reason"));
      default -> new Outcome.Unknown(json.path("proved").asBoolean());
    };
  }

  static Status status(JsonNode json) {
    Map<String, Long> counters = new TreeMap<>();
    json.path("counters")
        .properties()
        .forEach(c -> counters.put(c.getKey(), c.getValue().asLong()));
    return new Status(
        text(json, "node"),
        text(json, "site"),
        new Status.Uplink(
            json.path("uplink").path("bits_per_s").asLong(),
            json.path("uplink").path("congested").asBoolean()),
        text(json, "listen"),
        text(json, "version"),
        text(json, "runtime"),
        text(json, "authority"),
        texts(json, "grants"),
        list(json, "groups", Wire::group),
        list(json, "peers", Wire::peer),
        texts(json, "given_peers"),
        texts(json, "twins"),
        texts(json, "revoked"),
        generations(json, "revoked_up_to"),
        generations(json, "reissued"),
        texts(json, "informed"),
        Collections.unmodifiableMap(counters),
        list(json, "stores", KeptWire::disk),
        texts(json, "overruled"),
        list(json, "troubles", Wire::trouble),
        text(json, "fleet_list"));
  }

  private static Status.Trouble trouble(JsonNode json) {
    return new Status.Trouble(text(json, "cause"), text(json, "peer"), text(json, "text"));
  }

  private static Map<String, Integer> generations(JsonNode json, String field) {
    Map<String, Integer> byName = new TreeMap<>();
    json.path(field).properties().forEach(r -> byName.put(r.getKey(), r.getValue().asInt()));
    return Collections.unmodifiableMap(byName);
  }

  private static Status.Group group(JsonNode json) {
    Map<String, String> addresses = new TreeMap<>();
    json.path("addresses")
        .properties()
        .forEach(a -> addresses.put(a.getKey(), a.getValue().asText()));
    return new Status.Group(
        text(json, "group"),
        text(json, "phase"),
        text(json, "view"),
        text(json, "key_id"),
        members(json, "members"),
        texts(json, "missing"),
        json.path("missing_complete").asBoolean(),
        texts(json, "passing"),
        json.path("held_sends").asInt(),
        text(json, "held_because"),
        texts(json, "waiting_for"),
        texts(json, "unlisted"),
        json.has("bottleneck") ? bottleneck(json.get("bottleneck")) : null,
        Collections.unmodifiableMap(addresses),
        texts(json, "unconfirmed"));
  }

  private static Status.Bottleneck bottleneck(JsonNode json) {
    return new Status.Bottleneck(text(json, "cause"), text(json, "node"), text(json, "peer"));
  }

  private static Status.Peer peer(JsonNode json) {
    JsonNode way = json.path("way");
    return new Status.Peer(
        text(json, "name"),
        text(json, "site"),
        text(json, "address"),
        text(json, "reach"),
        json.path("rtt_ms").asDouble(),
        json.path("packet_bytes").asInt(),
        texts(json, "grants"),
        new Status.Way(
            text(way, "through"),
            way.path("tcp").asBoolean(),
            way.path("to_relay").asBoolean(),
            way.path("bytes_per_day").asLong(),
            way.path("local").asBoolean()));
  }

  static String text(JsonNode json, String field) {
    return json.path(field).asText("");
  }

  static List<String> texts(JsonNode json, String field) {
    return list(json, field, JsonNode::asText);
  }

  private static List<Member> members(JsonNode json, String field) {
    return list(json, field, member -> Member.parse(member.asText()));
  }

  private static <T> List<T> list(JsonNode json, String field, Function<JsonNode, T> read) {
    return json.path(field).valueStream().map(read).toList();
  }
}

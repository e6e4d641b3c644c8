package harrow.lab.real;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import harrow.lab.direct.Application;
import harrow.lab.record.KeyAudit;
import harrow.lab.record.Outcome;
import harrow.lab.record.ViewNotice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One event of the client API, with its fields in any order. Unknown ones are ignored. */
final class EventLine {
  private static final byte[] EMPTY = {};

  private String event = "";
  private String group = "";
  private String view = "";
  private String from = "";
  private String me = "";
  private String keyId = "";
  private String ref = "";
  private String result = "";
  private String reason = "";
  private String cause = "";
  private long seq;
  private long nextSeq = 1;
  private boolean confirmed;
  private boolean proved;
  private String id = "";
  private int peers;
  private byte[] payload = EMPTY;
  private List<String> members = List.of();
  private List<String> movedWith = List.of();
  private List<String> missing = List.of();
  private Map<String, Long> counters = Map.of();
  private @Nullable KeyAudit audit;

  /** Reads the object at whose start the parser stands. */
  EventLine(JsonParser json) throws IOException {
    for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
      json.nextToken();
      switch (field) {
        case "event" -> event = json.getText();
        case "group" -> group = json.getText();
        case "view" -> view = json.getText();
        case "seq" -> seq = json.getValueAsLong();
        case "from" -> from = json.getText();
        case "data" -> payload = Base64.getDecoder().decode(json.getText());
        case "text" -> payload = json.getText().getBytes(UTF_8);
        case "ref" -> ref = json.getText();
        case "result" -> result = json.getText();
        case "missing" -> missing = strings(json);
        case "reason" -> reason = json.getText();
        case "me" -> me = json.getText();
        case "members" -> members = strings(json);
        case "moved_with" -> movedWith = strings(json);
        case "key_id" -> keyId = json.getText();
        case "audit" -> audit = audit(json);
        case "next_seq" -> nextSeq = json.getValueAsLong();
        case "cause" -> cause = json.getText();
        case "confirmed" -> confirmed = json.getValueAsBoolean();
        case "proved" -> proved = json.getValueAsBoolean();
        case "id" -> id = json.getText();
        case "counters" -> counters = numbers(json);
        case "peers" -> peers = length(json);
        default -> {}
      }
      json.skipChildren();
    }
  }

  void tell(Application application, Attachment connection, long nowUs) {
    switch (event) {
      case "message" -> {
        application.message(nowUs, group, view, seq, from, payload);
        if (!id.isEmpty()) {
          application.kept(nowUs, group, from, proved, false, payload);
          connection.acknowledge(group, id);
        }
      }
      case "kept" -> {
        application.kept(nowUs, group, from, proved, true, payload);
        connection.acknowledge(group, id);
      }
      case "outcome" -> {
        Outcome.Kind kind = Outcome.Kind.valueOf(result.toUpperCase(Locale.ROOT));
        application.outcome(
            nowUs, group, Long.parseLong(ref), new Outcome(kind, view, seq, missing, reason));
      }
      case "view" ->
          application.view(
              nowUs,
              group,
              new ViewNotice(view, me, members, movedWith, keyId, audit, nextSeq, cause));
      case "rekeying" -> application.rekeying(nowUs, group);
      case "left" -> application.left(nowUs, group, reason, confirmed);
      case "status" -> application.status(counters, peers);
      case "error" -> application.error(nowUs, reason);
      case "forgery" -> application.forgery(nowUs, view);
      case "hello" -> application.attached(nowUs, connection);
      default -> {}
    }
  }

  private static KeyAudit audit(JsonParser json) throws IOException {
    Map<String, String> fields = new HashMap<>();
    List<String> children = List.of();
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      json.nextToken();
      if (name.equals("children")) {
        children = strings(json);
      } else {
        fields.put(name, json.getText());
      }
      json.skipChildren();
    }
    return new KeyAudit(
        hex(fields, "leaf"),
        hex(fields, "subtree"),
        hex(fields, "parent"),
        children.stream().map(HexFormat::fromHexDigitsToLong).toList(),
        hex(fields, "top"),
        hex(fields, "origin"),
        hex(fields, "specimen"));
  }

  private static long hex(Map<String, String> fields, String name) {
    String digits = fields.get(name);
    if (digits == null) {
      throw new IllegalArgumentException("an audit has no " + name);
    }
    return HexFormat.fromHexDigitsToLong(digits);
  }

  private static List<String> strings(JsonParser json) throws IOException {
    List<String> strings = new ArrayList<>();
    while (json.nextToken() == JsonToken.VALUE_STRING) {
      strings.add(json.getText());
    }
    return strings;
  }

  private static Map<String, Long> numbers(JsonParser json) throws IOException {
    Map<String, Long> numbers = new HashMap<>();
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      numbers.put(name, json.nextLongValue(0));
    }
    return numbers;
  }

  private static int length(JsonParser json) throws IOException {
    int length = 0;
    while (json.nextToken() != JsonToken.END_ARRAY) {
      json.skipChildren();
      length++;
    }
    return length;
  }
}

package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import harrow.crypto.Names;
import harrow.node.clients.Notice;
import harrow.node.clients.Position;
import harrow.node.clients.Request;
import harrow.node.clients.StoreRequest;
import harrow.node.udp.Addresses;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Turns one line into a {@link Request}. It refuses a field that would have no effect. */
public final class RequestParser {
  /** Jackson remembers some thousands of names from one request to the next. */
  private static final int MAX_NAME_BYTES = 256;

  static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNameLength(MAX_NAME_BYTES).build())
          .rootValueSeparator((String) null)
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .build();

  private static final int MAX_REF_CHARS = 1024;
  private static final int MAX_VIEW_CHARS = 64;
  private static final int MAX_CHAIN_BYTES = 64;

  /** A string, a whole number, or else the kind of value that was there. */
  private final Map<String, Object> fields = new HashMap<>();

  /** The first field that no request has. Only one is kept, since a line can hold thousands. */
  private @Nullable String stray;

  private RequestParser() {}

  /** Takes any bytes at all. */
  public static Request parse(byte[] line, int offset, int length) throws BadRequest {
    RequestParser parser = new RequestParser();
    try {
      if (!new PlainFields(line, offset, length).readInto(parser.fields)) {
        parser.fields.clear();
        parser.read(line, offset, length);
      }
      return parser.request();
    } catch (JsonProcessingException e) {
      throw parser.refusal("not JSON: " + e.getOriginalMessage());
    } catch (IOException | IllegalArgumentException e) {
      throw parser.refusal(String.valueOf(e.getMessage()));
    }
  }

  /**
   * The answer to a line that could not be read whole. It names the send, if the line's start does.
   */
  static Notice cutShort(byte[] start, int length, String reason) {
    RequestParser parser = new RequestParser();
    try {
      parser.read(start, 0, length);
    } catch (IOException | IllegalArgumentException _) {
      // It breaks off in the middle. The fields before that are all that is wanted.
    }
    return parser.refusal(reason).answer();
  }

  private void read(byte[] line, int offset, int length) throws IOException {
    try (JsonParser json = JSON.createParser(line, offset, length)) {
      require(json.nextToken() == JsonToken.START_OBJECT, "a request is a JSON object");
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        JsonToken token = json.nextToken();
        if (!Op.ALL_FIELDS.contains(name)) {
          stray = stray == null ? name : stray;
        } else if (token != JsonToken.VALUE_NULL) {
          require(fields.put(name, value(json, token)) == null, "a field is given twice");
        }
        json.skipChildren();
      }
      require(json.nextToken() == null, "put one JSON object on each line");
    }
  }

  private static Object value(JsonParser json, JsonToken token) throws IOException {
    return switch (token) {
      case VALUE_STRING -> json.getText();
      case VALUE_NUMBER_INT -> json.getNumberValue();
      default -> token;
    };
  }

  private Request request() {
    return switch (op()) {
      case SEND -> {
        onlyWith("keep_s", "key", "once", "upload");
        onlyWith("upload", "name", "bytes", "sha256");
        yield fields.containsKey("keep_s")
            ? new Request.ForStore(new KeptParser(this).keep(send()))
            : send();
      }
      case UPLOAD -> new Request.ForStore(new KeptParser(this).upload(send()));
      case DOWNLOAD -> new Request.ForStore(new KeptParser(this).download());
      case LOG -> new Request.ForStore(new KeptParser(this).log());
      case FOLLOW -> new Request.ForStore(new KeptParser(this).follow());
      case RECEIPTS -> new Request.ForStore(new KeptParser(this).receipts());
      case ACK -> new Request.ForStore(new KeptParser(this).ack());
      case CANCEL -> new Request.ForStore(new KeptParser(this).cancel());
      case JOIN ->
          new Request.Join(
              group(),
              after(),
              flag("passing"),
              fields.containsKey("kept") ? flag("kept") : !flag("passing"),
              new KeptParser(this).consumer(),
              new KeptParser(this).after());
      case RESIGN -> new Request.Resign(group(), fields.containsKey("ref") ? ref() : null);
      case BELONG -> new Request.Belong(group(), fields.containsKey("ref") ? ref() : null);
      case BELONGS -> new Request.AskBelongs(group(), ref());
      case LEAVE -> new Request.Leave(group());
      case PUT -> new Request.ForStore(new StoreParser(this).put());
      case WATCH -> new Request.ForStore(new StoreRequest.Watch(group(), flag("again")));
      case CLAIM -> new Request.ForStore(new StoreParser(this).claim());
      case RELEASE -> new Request.ForStore(new StoreParser(this).release());
      case STATUS ->
          new Request.Status(
              !fields.containsKey("groups") || flag("groups"),
              !fields.containsKey("peers") || flag("peers"));
      case REVOKE -> new Request.Revoke(data());
      case RELOAD -> new Request.Reload(fields.containsKey("ref") ? ref() : null);
      case PROBE -> new Request.Probe(Addresses.parse(string("address")));
    };
  }

  private Op op() {
    Op op = Op.named(string("op"));
    if (op == null) {
      String words = Arrays.stream(Op.values()).map(each -> each.word).collect(joining(", "));
      throw new IllegalArgumentException("'op' must be one of " + words);
    }
    for (String name : fields.keySet()) {
      stray = stray == null && !op.allows(name) ? name : stray;
    }
    if (stray != null) {
      throw new IllegalArgumentException(
          "'%s' has no field '%s'; its fields are %s"
              .formatted(op.word, stray, String.join(", ", op.fields)));
    }
    return op;
  }

  /** Refuses those fields unless the one that gives them their meaning is there too. */
  private void onlyWith(String needed, String... names) {
    if (fields.containsKey(needed)) {
      return;
    }
    for (String name : names) {
      if (fields.containsKey(name)) {
        throw new IllegalArgumentException("'" + name + "' has no effect without '" + needed + "'");
      }
    }
  }

  private Optional<Position> after() {
    if (!fields.containsKey("after_view") && !fields.containsKey("after_seq")) {
      return flag("first") ? Optional.empty() : Optional.of(Position.UNSAID);
    }
    String view = string("after_view");
    require(view.length() <= MAX_VIEW_CHARS, "'after_view' is not the id of a view");
    if (fields.getOrDefault("after_seq", 0) instanceof Number seq && seq.doubleValue() >= 0) {
      return Optional.of(new Position(view, (long) seq.doubleValue()));
    }
    throw new IllegalArgumentException("'after_seq' must be a whole number, 0 or more");
  }

  boolean flag(String name) {
    return switch (fields.get(name)) {
      case null -> false;
      case JsonToken token when token.isBoolean() -> token == JsonToken.VALUE_TRUE;
      default -> throw new IllegalArgumentException("'" + name + "' must be true or false");
    };
  }

  String ref() {
    String ref = string("ref");
    require(ref.length() <= MAX_REF_CHARS, "'ref' is at most " + MAX_REF_CHARS + " characters");
    return ref;
  }

  private Request.Send send() {
    String ref = ref();
    return new Request.Send(
        group(),
        ref,
        payload(),
        count("hold_ms", (int) Request.Send.DEFAULT_HOLD_MS),
        count("min_members", 0),
        !fields.containsKey("count_passing") || flag("count_passing"),
        priority(),
        view(),
        date(),
        chain());
  }

  String chain() {
    return fields.containsKey("chain") ? label("chain", MAX_CHAIN_BYTES) : "";
  }

  OptionalLong date() {
    return switch (fields.get("date_ms")) {
      case null -> OptionalLong.empty();
      case Number ms -> OptionalLong.of((long) ms.doubleValue());
      default -> throw new IllegalArgumentException("'date_ms' must be a whole number");
    };
  }

  Priority priority() {
    return switch (Objects.toString(field("priority"), "normal")) {
      case "urgent" -> Priority.URGENT;
      case "normal" -> Priority.NORMAL;
      case "bulk" -> Priority.BULK;
      default -> throw new IllegalArgumentException("'priority' must be urgent, normal or bulk");
    };
  }

  /**
   * An empty id is refused: taken for "any view", a script's unset variable would leak a message.
   */
  String view() {
    if (!fields.containsKey("view")) {
      return "";
    }
    String view = string("view");
    require(!view.isEmpty() && view.length() <= MAX_VIEW_CHARS, "'view' is not the id of a view");
    return view;
  }

  Payload payload() {
    boolean isText = fields.containsKey("text");
    require(isText != fields.containsKey("data"), "a send has either 'text' or 'data'");
    if (!isText) {
      return new Payload(data(), false);
    }
    return new Payload(utf8("text", "; send it as 'data'"), true);
  }

  byte[] utf8(String name, String advice) {
    if (fields.get(name) instanceof PlainFields.Ascii ascii) {
      return ascii.bytes();
    }
    String text = string(name);
    byte[] bytes = text.getBytes(UTF_8);
    if (!new String(bytes, UTF_8).equals(text)) {
      throw new IllegalArgumentException("'" + name + "' is not Unicode" + advice);
    }
    return bytes;
  }

  /** A string, a whole number, the token of any other value, or null if the field is absent. */
  @Nullable Object field(String name) {
    Object value = fields.get(name);
    return value instanceof PlainFields.Ascii ascii ? ascii.text() : value;
  }

  private byte[] data() {
    String base64 = string("data");
    try {
      return Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("'data' is not base64", e);
    }
  }

  String group() {
    return Names.checkGroup(string("group"));
  }

  String label(String name, int maxBytes) {
    byte[] bytes = utf8(name, "");
    require(
        bytes.length > 0 && bytes.length <= maxBytes,
        "'" + name + "' has 1 to " + maxBytes + " bytes");
    return new String(bytes, UTF_8);
  }

  String string(String name) {
    if (field(name) instanceof String text) {
      return text;
    }
    throw new IllegalArgumentException("this request needs '" + name + "', as a string");
  }

  /** Larger numbers mean the same as the largest: 24 days, or more members than there are. */
  int count(String name, int absent) {
    if (fields.getOrDefault(name, absent) instanceof Number n && n.doubleValue() >= 0) {
      return (int) n.doubleValue();
    }
    throw new IllegalArgumentException("'" + name + "' must be a whole number, 0 or more");
  }

  /** A send that can be recognised gets its one outcome, however it is malformed. */
  private BadRequest refusal(String reason) {
    String group = optional("group");
    String ref = optional("ref");
    Op op = Op.named(String.valueOf(optional("op")));
    return new BadRequest(
        op != null && op.isOwedOutcome() && group != null && ref != null
            ? new Notice.Outcome(group, ref, new Result.Refused(reason))
            : new Notice.Rejected(reason, group, ref));
  }

  private @Nullable String optional(String name) {
    return field(name) instanceof String text ? text : null;
  }

  static void require(boolean condition, String reason) {
    if (!condition) {
      throw new IllegalArgumentException(reason);
    }
  }
}

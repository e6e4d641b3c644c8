package harrow.node.socket;

import static harrow.node.socket.RequestParser.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.node.clients.Request;
import harrow.node.clients.StoreRequest;
import harrow.protocol.api.Payload;
import harrow.store.Draft;
import harrow.store.Stamp;
import harrow.store.Will;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Makes the store's requests from the fields of a line, or throws {@link IllegalArgumentException}.
 */
record StoreParser(RequestParser line) {
  StoreRequest put() {
    String ref = line.ref();
    String claim = line.field("claim") == null ? "" : line.label("claim", Draft.MAX_NAME_BYTES);
    Draft draft = draft(line.label("key", Draft.MAX_KEY_BYTES), claim);
    int holdMs = line.count("hold_ms", (int) Request.Send.DEFAULT_HOLD_MS);
    Request.Send send =
        new Request.Send(
            line.group(),
            ref,
            draft.payload(),
            holdMs,
            line.count("min_members", 0),
            true,
            line.priority(),
            line.view(),
            OptionalLong.empty(),
            line.chain());
    return new StoreRequest.Put(send, draft, claim, stamp("stamp"), date());
  }

  private StoreRequest.Put.@Nullable Date date() {
    OptionalLong atMs = line.date();
    Stamp after = stamp("after");
    require(after == null || atMs.isPresent(), "'after' needs 'date_ms'");
    return atMs.isPresent() ? new StoreRequest.Put.Date(atMs.getAsLong(), after) : null;
  }

  private @Nullable Stamp stamp(String name) {
    try {
      return line.field(name) instanceof Object text ? Stamp.parse(text.toString()) : null;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("'" + name + "' is not a stamp", e);
    }
  }

  StoreRequest claim() {
    String ref = line.ref();
    String name = line.label("name", Draft.MAX_NAME_BYTES);
    String key =
        line.field("key") == null && !line.flag("clear")
            ? ""
            : line.label("key", Draft.MAX_KEY_BYTES);
    Will will = hasPayload() || !key.isEmpty() ? new Will(draft(key, name), line.priority()) : null;
    return new StoreRequest.Claim(line.group(), ref, name, will, line.flag("even_unsaved"));
  }

  StoreRequest release() {
    return new StoreRequest.Release(
        line.group(), line.ref(), line.label("name", Draft.MAX_NAME_BYTES), line.flag("fire"));
  }

  private Draft draft(String key, String claim) {
    boolean clear = line.flag("clear");
    require(clear || hasPayload(), "a value has either 'text' or 'data'");
    Payload payload = hasPayload() ? line.payload() : new Payload(new byte[0], true);
    int bytes = key.getBytes(UTF_8).length + claim.getBytes(UTF_8).length + payload.bytes().length;
    require(
        bytes <= Draft.MAX_BYTES,
        "the value is " + bytes + " bytes with its key and claim; the limit is " + Draft.MAX_BYTES);
    return new Draft(key, payload, clear, lifetimeS());
  }

  private boolean hasPayload() {
    return line.field("text") != null || line.field("data") != null;
  }

  private long lifetimeS() {
    return switch (line.field("expiry_s")) {
      case null -> Draft.FOR_EVER;
      case Number seconds when seconds.doubleValue() >= 0 ->
          Math.min((long) seconds.doubleValue(), Draft.MAX_LIFETIME_S);
      default -> throw new IllegalArgumentException("'expiry_s' must be a whole number, 0 or more");
    };
  }
}

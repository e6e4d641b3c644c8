package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import harrow.crypto.Credential;
import harrow.node.clients.KeptNotice;
import harrow.node.clients.StoreNotice;
import harrow.node.clients.StoreUsage;
import harrow.protocol.api.Payload;
import harrow.store.Draft;
import harrow.store.LiveRecord;
import harrow.store.Replica;
import harrow.store.SignedRecord;
import harrow.store.Stamp;
import harrow.store.StandIn;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Locale;

/** Writes the store's events, and the fields that a live value adds to its message. */
final class StoreWriter {
  private StoreWriter() {}

  static void usage(JsonGenerator json, List<StoreUsage> stores) throws IOException {
    json.writeArrayFieldStart("stores");
    for (StoreUsage store : stores) {
      json.writeStartObject();
      json.writeStringField("group", store.group());
      json.writeNumberField("kept_messages", store.keptMessages());
      json.writeNumberField("kept_bytes", store.keptBytes());
      json.writeNumberField("value_bytes", store.valueBytes());
      json.writeBooleanField("sole_holder", store.soleHolder());
      json.writeStringField("failure", store.failure());
      json.writeNumberField("keep_chat_s", store.keepChatS());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  static String eventOf(StoreNotice notice) {
    return switch (notice) {
      case KeptNotice kept -> KeptWriter.eventOf(kept);
      case StoreNotice.Stored _ -> "stored";
      case StoreNotice.Value(Replica.Value value) -> value.dropped() ? "dropped" : "value";
      case StoreNotice.Conflict _ -> "conflict";
      case StoreNotice.Mark mark -> mark.name().toLowerCase(Locale.ROOT);
      case StoreNotice.WatchFailed _ -> "watch_failed";
    };
  }

  static void fields(JsonGenerator json, StoreNotice notice, long clockMs) throws IOException {
    switch (notice) {
      case StoreNotice.Stored(String ref, Stamp stamp) -> {
        json.writeStringField("ref", ref);
        json.writeStringField("stamp", stamp.text());
      }
      case StoreNotice.Value(Replica.Value value) ->
          value(json, value, clockMs, json::writeFieldName);
      case StoreNotice.Conflict(Replica.Value value, Stamp winner) -> {
        json.writeStringField("winner", winner.text());
        value(json, value, clockMs, json::writeFieldName);
      }
      case StoreNotice.Mark _ -> {}
      case KeptNotice kept -> KeptWriter.fields(json, kept, clockMs);
      case StoreNotice.WatchFailed(String reason) -> json.writeStringField("reason", reason);
    }
  }

  /**
   * Continues a message that {@link MessageWriter} has begun as raw text. The record has been
   * checked.
   */
  static void live(JsonGenerator json, Payload payload, long clockMs) throws IOException {
    LiveRecord live = LiveRecord.of(payload);
    String author = Credential.nameIn(live.credential());
    value(
        json,
        new Replica.Value(live.record(), author, live.ageMs(), live.freshMs(), false, List.of()),
        clockMs,
        name -> json.writeRaw(",\"" + name + "\":"));
  }

  /** Writes the name of a field. */
  interface Names {
    void write(String name) throws IOException;
  }

  private static void value(JsonGenerator json, Replica.Value value, long clockMs, Names names)
      throws IOException {
    SignedRecord record = value.record();
    Draft draft = record.draft();
    names.write("key");
    json.writeString(draft.key());
    names.write("stamp");
    json.writeString(record.stamp().text());
    if (value.dropped()) {
      return;
    }
    names.write("author");
    json.writeString(value.author());
    names.write("cleared");
    json.writeBoolean(draft.clear() || record.erased());
    if (StandIn.of(record.content()) instanceof StandIn standIn && !standIn.isRestored()) {
      names.write("revoked");
      json.writeString(standIn.device());
    }
    if (record.lacksPayload()) {
      names.write("unknown");
      json.writeBoolean(true);
    }
    if (draft.payload().presumed()) {
      names.write("presumed");
      json.writeBoolean(true);
    }
    if (draft.expires() && !record.erased()) {
      expiry(json, draft.lifetimeS() * 1000 - value.ageMs(), value.freshMs(), clockMs, names);
    }
    payload(
        json,
        record.erased() ? new Payload(new byte[0], draft.payload().text()) : draft.payload(),
        names);
  }

  static void expiry(JsonGenerator json, long leftMs, long freshMs, long clockMs, Names names)
      throws IOException {
    names.write("expires_ms");
    json.writeNumber(Math.max(0, leftMs));
    names.write("fresh_ms");
    json.writeNumber(Math.max(0, Math.min(freshMs, leftMs)));
    names.write("clock_ms");
    json.writeNumber(clockMs);
  }

  static void payload(JsonGenerator json, Payload payload, Names names) throws IOException {
    byte[] bytes = payload.bytes();
    names.write(payload.text() ? "text" : "data");
    json.writeString(
        payload.text() ? new String(bytes, UTF_8) : Base64.getEncoder().encodeToString(bytes));
  }
}

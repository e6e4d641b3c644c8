package harrow.node.socket;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import com.fasterxml.jackson.core.JsonGenerator;
import harrow.node.clients.KeptNotice;
import harrow.protocol.api.Event;
import harrow.store.Freshness;
import harrow.store.PostReader;
import harrow.store.Receipts;
import harrow.store.kept.Attachment;
import harrow.store.kept.Body;
import harrow.store.kept.Cursor;
import harrow.store.kept.Lineage;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the events about kept messages, and the fields that a live one adds to its message. */
final class KeptWriter {
  private KeptWriter() {}

  static String eventOf(KeptNotice notice) {
    return switch (notice.news()) {
      case KeptNotice.Saved _ -> "saved";
      case KeptNotice.Told(PostReader.Message _) -> notice.ref() == null ? "kept" : "logged";
      case KeptNotice.Told(PostReader.Gap _) -> "gap";
      case KeptNotice.End _ -> notice.ref() == null ? "kept_through" : "log_end";
      case KeptNotice.HadEarlier _ -> "kept_had";
      case KeptNotice.LiveOnly _ -> "live_only";
      case KeptNotice.Tallied _ -> "receipts";
      case KeptNotice.Uploaded _ -> "uploaded";
      case KeptNotice.Downloaded _ -> "downloaded";
      case KeptNotice.Failed _ -> "keeping_failed";
    };
  }

  static void fields(JsonGenerator json, KeptNotice notice, long clockMs) throws IOException {
    if (notice.ref() != null) {
      json.writeStringField("ref", notice.ref());
    }
    switch (notice.news()) {
      case KeptNotice.Saved(MessageId id, long sentUs, var repeat, boolean mayRepeat) -> {
        json.writeStringField("id", id.text());
        json.writeNumberField("sent_ms", sentUs / MS);
        if (repeat != null) {
          json.writeBooleanField("repeat", true);
          if (repeat.mayHaveLapsed()) {
            json.writeBooleanField("may_have_lapsed", true);
          }
          if (repeat.isForNobody()) {
            json.writeBooleanField("for_nobody", true);
          }
        } else if (mayRepeat) {
          json.writeBooleanField("may_repeat", true);
        }
      }
      case KeptNotice.Told(PostReader.Message message) -> message(json, message, clockMs);
      case KeptNotice.Told(PostReader.Gap gap) -> gap(json, gap);
      case KeptNotice.End end -> end(json, end);
      case KeptNotice.HadEarlier had ->
          strings(
              json,
              "ids",
              had.runs().stream().map(run -> run.first().text() + "-" + run.lastSeq()).toList());
      case KeptNotice.LiveOnly(MessageId id) -> json.writeStringField("id", id.text());
      case KeptNotice.Tallied(MessageId id, Receipts.Tally tally) -> tally(json, id, tally);
      case KeptNotice.Uploaded(long bytes) -> json.writeNumberField("bytes", bytes);
      case KeptNotice.Downloaded(PostReader.Slice slice) -> slice(json, slice);
      case KeptNotice.Failed(String reason) -> json.writeStringField("reason", reason);
    }
  }

  private static void gap(JsonGenerator json, PostReader.Gap gap) throws IOException {
    json.writeStringField("reason", gap.reason().text());
    strings(json, "devices", gap.authors());
    cursor(json, gap.cursor());
  }

  private static void end(JsonGenerator json, KeptNotice.End end) throws IOException {
    cursor(json, end.cursor());
    if (end.failure() instanceof String reason) {
      json.writeStringField("failure", reason);
    }
    if (end.cursor() == null) {
      json.writeArrayFieldStart("gaps");
      for (PostReader.Gap gap : end.gaps()) {
        json.writeStartObject();
        gap(json, gap);
        json.writeEndObject();
      }
      json.writeEndArray();
    }
  }

  /** Continues a message that {@link MessageWriter} has begun as raw text. */
  static void live(JsonGenerator json, Event.Message message, long clockMs) throws IOException {
    LivePost live = LivePost.of(message.payload());
    String author = message.from().substring(0, message.from().lastIndexOf('/'));
    post(
        json,
        live.id(author),
        live.post(),
        live.post().body().keepS() * SECOND
            - Math.max(0, clockMs - message.dateMs().orElse(clockMs)) * MS,
        Freshness.until(0, live.post().body().keepS() * SECOND - message.oldestMs(clockMs) * MS),
        clockMs,
        name -> json.writeRaw(",\"" + name + "\":"));
  }

  private static void message(JsonGenerator json, PostReader.Message message, long clockMs)
      throws IOException {
    json.writeStringField("from", message.id().author());
    json.writeBooleanField("proved", message.proved());
    json.writeBooleanField("late", message.late());
    json.writeNumberField("received_ms", message.receivedUs() / MS);
    cursor(json, message.cursor());
    if (message.unordered()) {
      json.writeBooleanField("unordered", true);
    }
    if (!message.conflicts().isEmpty()) {
      strings(json, "conflicts", message.conflicts().stream().map(MessageId::text).toList());
    }
    post(
        json,
        message.id(),
        message.post(),
        message.leftUs(),
        message.freshUs(),
        clockMs,
        json::writeFieldName);
  }

  private static void post(
      JsonGenerator json,
      MessageId id,
      Post post,
      long leftUs,
      long freshUs,
      long clockMs,
      StoreWriter.Names names)
      throws IOException {
    Body body = post.body();
    names.write("id");
    json.writeString(id.text());
    names.write("sent_ms");
    json.writeNumber(post.sentUs() / MS);
    names.write("order");
    json.writeNumber(post.timeUs());
    StoreWriter.expiry(json, leftUs / MS, freshUs / MS, clockMs, names);
    if (!body.key().isEmpty()) {
      names.write("key");
      json.writeString(body.key());
    }
    if (post.lineage() instanceof Lineage lineage && !lineage.replaces().isEmpty()) {
      names.write("replaces");
      json.writeStartArray();
      for (Lineage.Ref ref : lineage.replaces()) {
        json.writeString(ref.of(id.author()).text());
      }
      json.writeEndArray();
    }
    if (body.file() instanceof Attachment file) {
      names.write("file");
      file(json, file);
    }
    StoreWriter.payload(json, body.payload(), names);
  }

  private static void file(JsonGenerator json, Attachment file) throws IOException {
    json.writeStartObject();
    json.writeStringField("name", file.name());
    json.writeNumberField("bytes", file.bytes());
    json.writeStringField("sha256", HexFormat.of().formatHex(file.sha256()));
    json.writeEndObject();
  }

  private static void slice(JsonGenerator json, PostReader.Slice slice) throws IOException {
    json.writeFieldName("file");
    file(json, slice.file());
    json.writeNumberField("held_bytes", slice.heldBytes());
    json.writeNumberField("next_part", slice.nextPart());
    json.writeBooleanField("last", slice.nextPart() >= slice.file().parts());
    json.writeStringField("data", Base64.getEncoder().encodeToString(slice.bytes()));
  }

  private static void tally(JsonGenerator json, MessageId id, Receipts.Tally tally)
      throws IOException {
    json.writeStringField("id", id.text());
    strings(json, "stored", tally.stored());
    strings(json, "waiting", tally.waiting());
    json.writeObjectFieldStart("file_bytes");
    for (Map.Entry<String, Long> device : tally.fileBytes().entrySet()) {
      json.writeNumberField(device.getKey(), device.getValue());
    }
    json.writeEndObject();
  }

  private static void cursor(JsonGenerator json, @Nullable Cursor cursor) throws IOException {
    if (cursor != null) {
      json.writeStringField("cursor", cursor.text());
    }
  }

  private static void strings(JsonGenerator json, String name, List<String> values)
      throws IOException {
    json.writeFieldName(name);
    json.writeArray(values.toArray(String[]::new), 0, values.size());
  }
}

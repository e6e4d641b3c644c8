package harrow.alternatives.jgroups;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/** Writes the events of the client API. A client that stops reading stops the deliveries. */
final class Events {
  private interface Fields {
    void write() throws IOException;
  }

  private final JsonGenerator json;

  Events(OutputStream out) throws IOException {
    json = new JsonFactory().setRootValueSeparator(null).createGenerator(out);
  }

  void hello(String node) {
    write(
        "hello",
        () -> {
          json.writeStringField("node", node);
          json.writeNumberField("protocol", 1);
        });
  }

  void view(
      String group, String view, String me, List<String> members, List<String> moved, String key) {
    write(
        "view",
        () -> {
          json.writeStringField("group", group);
          json.writeStringField("view", view);
          json.writeStringField("me", me);
          strings("members", members);
          strings("moved_with", moved);
          json.writeStringField("key_id", key);
          json.writeNumberField("next_seq", 1);
        });
  }

  void message(String group, String view, long seq, String from, byte[] payload) {
    write(
        "message",
        () -> {
          place(group, view, seq);
          json.writeStringField("from", from);
          json.writeBinaryField("data", payload);
        });
  }

  void stable(String group, String ref, String view, long seq) {
    write(
        "outcome",
        () -> {
          place(group, view, seq);
          json.writeStringField("ref", ref);
          json.writeStringField("result", "stable");
        });
  }

  void unknown(String group, String ref) {
    write(
        "outcome",
        () -> {
          json.writeStringField("group", group);
          json.writeStringField("ref", ref);
          json.writeStringField("result", "unknown");
        });
  }

  void left(String group) {
    write(
        "left",
        () -> {
          json.writeStringField("group", group);
          json.writeStringField("reason", "asked");
          json.writeBooleanField("confirmed", true);
        });
  }

  void status() {
    write("status", () -> {});
  }

  void error(String reason) {
    write("error", () -> json.writeStringField("reason", reason));
  }

  private void place(String group, String view, long seq) throws IOException {
    json.writeStringField("group", group);
    json.writeStringField("view", view);
    json.writeNumberField("seq", seq);
  }

  private void strings(String field, List<String> values) throws IOException {
    json.writeFieldName(field);
    json.writeArray(values.toArray(String[]::new), 0, values.size());
  }

  private synchronized void write(String event, Fields fields) {
    try {
      json.writeStartObject();
      json.writeStringField("event", event);
      fields.write();
      json.writeEndObject();
      json.writeRaw('\n');
      json.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package harrow.web.talk;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.KeptMessage;
import harrow.web.people.Person;
import java.util.stream.Stream;

/** One row of a group's transcript: a line that somebody said, or a note of what happened. */
final class Entry implements Item {
  final String key;
  final ObjectNode fields = JsonNodeFactory.instance.objectNode();

  private final String group;

  private Entry(String type, String group, String key) {
    this.group = group;
    this.key = key;
    fields.put("type", type).put("group", group).put("key", key);
    fields.put("at", System.currentTimeMillis());
  }

  static Entry line(String group, String key, String device, boolean proved, Speech speech) {
    Entry line = new Entry("line", group, key);
    line.fields
        .put("device", device)
        .put("proved", proved)
        .put("person", speech.person())
        .put("urgent", speech.urgent())
        .put("waitedMin", speech.waitedMin())
        .put("text", speech.text());
    return line;
  }

  static Entry line(KeptMessage message) {
    return line(message, message.id());
  }

  static Entry line(KeptMessage message, String key) {
    Speech speech = Speech.of(message.payload());
    Entry line = line(message.group(), key, message.from(), message.proved(), speech);
    line.fields.put("kept", true).put("at", message.received().toEpochMilli());
    line.fields.put("expiresAt", System.currentTimeMillis() + message.expiresIn().toMillis());
    if (message.freshFor().isZero()) {
      line.fields.put("mayHaveExpired", true);
    }
    if (message.late() || message.expiresIn().isZero()) {
      line.fields.put("lateFrom", message.sent().toEpochMilli());
    }
    message.key().ifPresent(subject -> line.fields.put("subject", subject));
    if (message.unordered()) {
      line.fields.put("unordered", true);
    }
    if (!message.conflicts().isEmpty()) {
      line.fields.put("inConflict", true);
    }
    message
        .file()
        .ifPresent(file ->
            line.fields.putObject("file").put("name", file.name()).put("bytes", file.bytes()));
    return line;
  }

  static Entry note(String group, String key, String kind, Roll devices) {
    Entry note = new Entry("note", group, key);
    note.fields.put("kind", kind).putPOJO("devices", devices);
    return note;
  }

  String device() {
    return fields.path("device").asText();
  }

  boolean isProved() {
    return fields.path("proved").asBoolean();
  }

  boolean saysTheSameAs(Entry other) {
    return Stream.of("device", "person", "urgent", "waitedMin", "text", "subject", "file")
        .allMatch(field -> fields.path(field).equals(other.fields.path(field)));
  }

  /** A member can object to any message, but can disown only an unproved one in its own name. */
  boolean canBeDisownedBy(String device) {
    return !isProved() && device().equals(device);
  }

  @Override
  public boolean isFor(Person person) {
    return person.mayUse(group);
  }

  @Override
  public void describe(ObjectNode json) {
    json.setAll(fields);
  }
}

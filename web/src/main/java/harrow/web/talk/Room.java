package harrow.web.talk;

import harrow.client.Event;
import harrow.client.Status;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns one group's events into its transcript. */
final class Room {
  final String group;
  final Presence presence;
  final Sending sending;

  private final Feed feed;
  private final Transcript transcript;
  private @Nullable Set<String> known;
  private boolean hasBegun;

  Room(String group, Feed feed, Posts posts) {
    this.group = group;
    this.feed = feed;
    presence = new Presence(group, feed);
    transcript = new Transcript(feed);
    sending = new Sending(posts, transcript);
  }

  void onView(Event.View view) {
    if (!hasBegun) {
      hasBegun = true;
      note("begin", List.of());
    }
    presence.install(view);
  }

  void onGap(Event.Gap gap) {
    note(gap.reason(), gap.devices());
  }

  void onMessage(Event.Message message, String node) {
    String device = message.from().name();
    String key = key(message.view(), message.seq());
    Entry line = Entry.line(group, key, device, message.proved(), Speech.of(message.payload()));
    if (device.equals(node)) {
      sending.recognise(message.payload(), line);
    }
    transcript.add(line);
  }

  void onForgery(Event.Forgery forgery) {
    String device = forgery.from().name();
    if (transcript.find(key(forgery.view(), forgery.seq())) instanceof Entry line
        && line.canBeDisownedBy(device)) {
      line.fields.put("forged", true);
      transcript.changed(line);
      Entry note = newNote("forgery", List.of(device));
      note.fields.set("quote", line.fields.get("text"));
      transcript.add(note);
    } else {
      note(forgery.seq() == 0 ? "disorder" : "forgery", List.of(device));
    }
  }

  void onStatus(Status.Group status) {
    if (!presence.learn(status)) {
      return;
    }
    Set<String> everyone = presence.everyone();
    if (known instanceof Set<String> before) {
      noteAny("joined", Presence.names(status.members()), before);
      noteAny("left", before, everyone);
    }
    known = everyone;
  }

  private void noteAny(String kind, Set<String> names, Set<String> except) {
    List<String> devices = names.stream().filter(name -> !except.contains(name)).toList();
    if (!devices.isEmpty()) {
      note(kind, devices);
    }
  }

  private void note(String kind, Collection<String> devices) {
    transcript.add(newNote(kind, devices));
  }

  private Entry newNote(String kind, Collection<String> devices) {
    return Entry.note(group, key(feed.run(), feed.revision()), kind, Roll.of(devices));
  }

  private static String key(String view, long seq) {
    return view + ":" + seq;
  }
}

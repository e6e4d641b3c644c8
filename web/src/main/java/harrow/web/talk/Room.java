package harrow.web.talk;

import harrow.client.Event;
import harrow.client.Keeping;
import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.client.Status;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Turns one group's events into its transcript. */
final class Room {
  final String group;
  final Presence presence;
  final Sending sending;
  final Transcript transcript;
  final Tallies tallies;
  boolean isFollowed;

  private final Feed feed;
  private @Nullable Set<String> known;
  private boolean hasBegun;
  private boolean diskHasFailed;

  Room(String group, Feed feed, Posts posts, Keeping keeping, Executor thread) {
    this.group = group;
    this.feed = feed;
    presence = new Presence(group, feed);
    transcript = new Transcript(feed);
    sending = new Sending(posts, transcript);
    tallies = new Tallies(keeping, transcript, thread);
  }

  void onKept(KeptEvent event, String node) {
    switch (event) {
      case KeptEvent.Arrived arrived -> place(arrived.message(), node);
      case KeptEvent.Live(Event.Message delivery, KeptMessage message) -> {
        // Otherwise it waits for the disk, which puts it after its author's earlier lines.
        if (message.proved() && (diskHasFailed || Speech.of(message.payload()).urgent())) {
          place(message, node);
        } else if (diskHasFailed) {
          onMessage(delivery, node);
        }
      }
      case KeptEvent.Expired expired -> note("expired", expired.authors());
      case KeptEvent.UpToDate _ -> {
        diskHasFailed = false;
        begin();
      }
      case KeptEvent.Failed failed -> {
        begin();
        if (!diskHasFailed) {
          Entry note = newNote("disk", List.of());
          note.fields.put("quote", failed.reason());
          transcript.add(note);
        }
        diskHasFailed = true;
      }
    }
  }

  private void place(KeptMessage message, String node) {
    if (transcript.find(message.id()) != null) {
      return;
    }
    Entry line = Entry.line(message);
    transcript.add(line);
    if (message.from().equals(node)) {
      sending.recogniseKept(line);
      tallies.add(message);
    }
  }

  private void begin() {
    if (!hasBegun) {
      hasBegun = true;
      note("begin", List.of());
    }
  }

  void onGap(Event.Gap gap) {
    note(gap.reason(), gap.devices());
  }

  void onMessage(Event.Message message, String node) {
    String device = message.from().name();
    String key = key(message.view(), message.seq());
    Entry line = Entry.line(group, key, device, message.proved(), Speech.of(message.payload()));
    transcript.add(line);
    if (device.equals(node)) {
      sending.recognise(message.payload(), line);
    }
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

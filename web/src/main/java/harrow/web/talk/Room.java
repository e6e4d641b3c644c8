package harrow.web.talk;

import harrow.client.Absence;
import harrow.client.Event;
import harrow.client.Keeping;
import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.client.Status;
import harrow.client.Value;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Turns one group's events into its transcript. */
final class Room {
  private static final String PRESUMED = " (presumed will)";

  final String group;
  final Presence presence;
  final Sending sending;
  final Transcript transcript;
  final Tallies tallies;
  final Proofs proofs;
  boolean isListenedTo;
  boolean isFollowed;

  private final Feed feed;

  /** By device and key, the id of an urgent line that the follower has yet to reach. */
  private final Map<List<String>, String> shownEarly = new HashMap<>();

  private @Nullable Set<String> known;
  private @Nullable Absence latestAbsence;
  private boolean hasBegun;
  boolean diskHasFailed;

  Room(String group, Feed feed, Posts posts, Keeping keeping, Executor thread) {
    this.group = group;
    this.feed = feed;
    presence = new Presence(group, feed);
    transcript = new Transcript(feed);
    sending = new Sending(posts, transcript);
    tallies = new Tallies(keeping, transcript, presence, thread);
    proofs = new Proofs(group, transcript, keeping, thread);
  }

  void onKept(KeptEvent event, String node) {
    switch (event) {
      case KeptEvent.Arrived arrived -> {
        if (!precedesOneShownEarly(arrived.message())) {
          place(arrived.message(), node);
        }
      }
      case KeptEvent.Live(Event.Message _, KeptMessage message) -> {
        // Any other waits for the follower, which puts it after its author's earlier lines.
        if (message.proved() && Speech.of(message.payload()).urgent()) {
          slotOf(message).ifPresent(slot -> shownEarly.put(slot, message.id()));
          place(message, node);
        } else if (message.proved()) {
          slotOf(message).ifPresent(shownEarly::remove);
        }
      }
      case KeptEvent.Expired gap -> onKeptGap(gap);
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

  /** Every run is told of it again, so pages know it by its cursor. */
  private void onKeptGap(KeptEvent.Expired gap) {
    String kind = gap.reason().equals("expired") ? "expired" : "kept_" + gap.reason();
    String key = String.join(" ", kind, gap.cursor(), String.join(",", gap.authors()));
    if (transcript.find(key) == null) {
      transcript.add(Entry.note(group, key, kind, Roll.of(gap.authors())));
    }
  }

  private static Optional<List<String>> slotOf(KeptMessage message) {
    return message.key().map(key -> List.of(message.from(), key));
  }

  private boolean precedesOneShownEarly(KeptMessage message) {
    return slotOf(message)
        .filter(slot -> !shownEarly.remove(slot, message.id()) && shownEarly.containsKey(slot))
        .isPresent();
  }

  private void place(KeptMessage message, String node) {
    Entry line = Entry.line(message);
    if (transcript.find(line.key) instanceof Entry shown) {
      if (message.proved() && !shown.isProved()) {
        prove(shown, Entry.line(message, line.key + " proved"));
      }
      return;
    }
    if (!hasBegun) {
      line.fields.put("fromLog", true);
    }
    transcript.add(line);
    if (message.from().equals(node)) {
      sending.recogniseKept(line);
      tallies.add(message);
    }
  }

  /** A live copy that the disk could not take may have been another member's, under that id. */
  private void prove(Entry shown, Entry genuine) {
    if (shown.saysTheSameAs(genuine)) {
      shown.fields.put("proved", true);
    } else if (transcript.find(genuine.key) == null) {
      shown.fields.put("forged", true);
      transcript.add(genuine);
    }
    transcript.changed(shown);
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
    Speech said = Speech.of(message.payload());
    Speech shown = message.presumed() ? reworded(said, said.text() + PRESUMED) : said;
    Entry line = Entry.line(group, key, device, message.proved(), shown);
    transcript.add(line);
    if (device.equals(node)) {
      sending.recognise(message.payload(), line);
    }
  }

  private static Speech reworded(Speech said, String text) {
    return new Speech(said.person(), said.urgent(), said.waitedMin(), text);
  }

  void onValue(Event.Message message, Value value) {
    Speech said = Speech.of(value.payload());
    String text = value.key() + (value.cleared() ? " is cleared" : " = " + said.text());
    Speech shown = reworded(said, value.presumed() ? text + PRESUMED : text);
    String key = key(message.view(), message.seq());
    transcript.add(Entry.line(group, key, message.from().name(), message.proved(), shown));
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

  /** It comes just before its view, and again at each correction. */
  void onAbsence(Absence absence) {
    latestAbsence = absence;
    sending.learn(absence);
    presence.learn(absence);
  }

  void onView(Event.View view) {
    presence.install(view);
    shownEarly.clear();
    if (latestAbsence instanceof Absence absence && absence.complete()) {
      presence.learn(absence);
    }
  }

  void onStatus(Status.Group status, List<String> revoked) {
    // A status also doubts a list for the moments in which its view is in doubt.
    boolean complete =
        status.missingComplete()
            || (latestAbsence instanceof Absence told
                && told.view().equals(status.view())
                && told.missing().equals(status.missing())
                && told.complete());
    Absence absence =
        new Absence(
            group,
            status.view(),
            status.missing(),
            complete,
            status.passing(),
            status.unconfirmed());
    if (!presence.learn(absence)) {
      return;
    }
    sending.learn(absence);
    Set<String> everyone = presence.everyone();
    if (known instanceof Set<String> before) {
      noteAny("joined", Presence.names(status.members()), before);
      Set<String> thrownOut = new HashSet<>(revoked);
      thrownOut.retainAll(before);
      before.removeAll(thrownOut);
      noteAny("revoked", thrownOut, everyone);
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

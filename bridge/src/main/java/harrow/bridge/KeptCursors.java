package harrow.bridge;

import harrow.client.KeptEvent;
import harrow.client.KeptIds;
import harrow.client.KeptMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * For each group, the place up to which the sessions have been offered every kept message.
 *
 * <p>A bridge {@linkplain Acknowledgements acknowledges} a message once it has saved its sessions,
 * but another bridge of the node may do so sooner. So it also follows the node's disk, and saves
 * its cursors with them. Most messages then come both ways, and only the first copy is passed on.
 * The second may come to a later run, so the ids of those that were passed on are saved too.
 */
final class KeptCursors {
  /** Thousands of runs of ids. Overflow forgets the oldest, which a later run may repeat. */
  private static final int MOST_SAVED_CHARS = 256 << 10;

  private final Groups groups;
  private final Lanes lanes;
  private final Sessions sessions;
  private final Set<String> followed = new HashSet<>();
  private KeptIds passedOn = new KeptIds();

  /** A group has none while the follower skips what the node held before the bridge came. */
  private final Map<String, String> cursors = new HashMap<>();

  private final Acknowledgements acknowledgements = new Acknowledgements();
  private boolean started;

  /** By group, a cursor before the bridge's own messages that their lane has yet to pass on. */
  private final Map<String, Hold> holds = new HashMap<>();

  private record Hold(String cursor, String lastId) {}

  KeptCursors(Groups groups, Lanes lanes, Sessions sessions) {
    this.groups = groups;
    this.lanes = lanes;
    this.sessions = sessions;
  }

  /** Goes on from an earlier run's cursors. Until this is called, nothing is followed. */
  void start(Map<String, String> saved, String passedOnEarlier) {
    started = true;
    // A session may hold only the id of one that came ahead of the disk, and must hear when it is
    // there.
    saved.forEach((group, cursor) -> cursors.put(group, KeptIds.before(cursor)));
    passedOn =
        KeptIds.parse(
            passedOnEarlier.isEmpty()
                ? saved.values().stream()
                    .map(it -> it.substring(KeptIds.before(it).length()))
                    .collect(Collectors.joining())
                : passedOnEarlier);
  }

  void follow(String group) {
    if (started && followed.add(group)) {
      groups.follow(group, cursors.getOrDefault(group, ""));
    }
  }

  Map<String, String> copy() {
    holds.entrySet().removeIf(each -> !lanes.of(each.getKey()).awaits(each.getValue().lastId));
    Map<String, String> safe = new HashMap<>(cursors);
    holds.forEach((group, hold) -> safe.put(group, hold.cursor));
    return safe;
  }

  String copyPassedOn() {
    return passedOn.text(MOST_SAVED_CHARS);
  }

  /** Takes what {@link Groups#follow} tells. */
  void on(KeptEvent event) {
    switch (event) {
      case KeptEvent.Arrived(KeptMessage message, String cursor) -> {
        if (cursors.containsKey(message.group())) {
          onLate(message);
          cursors.put(message.group(), cursor);
        } else {
          sessions.onFetched(message);
        }
      }
      case KeptEvent.UpToDate(String group, String cursor) -> cursors.put(group, cursor);
      // The bridge is told of these as a member of the group.
      case KeptEvent.Live _, KeptEvent.Expired _, KeptEvent.Failed _ -> {}
    }
  }

  /** Takes the task that acknowledges an event, once the sessions have been offered that. */
  void acknowledge(KeptEvent event, Runnable word) {
    if (!started || sessions.all().stream().noneMatch(Session::isStored)) {
      word.run();
      return;
    }
    switch (event) {
      case KeptEvent.Live(_, KeptMessage message) ->
          acknowledgements.add(message.group(), message.id(), word);
      case KeptEvent.Arrived(KeptMessage message, _) ->
          acknowledgements.add(message.group(), message.id(), word);
      case KeptEvent.Expired gap -> acknowledgements.add(gap.group(), "", word);
      case KeptEvent.UpToDate _, KeptEvent.Failed _ -> word.run();
    }
  }

  /** Returns what to run once the sessions have been saved as they are now. */
  Runnable afterSave() {
    return acknowledgements.afterSave((group, id) -> lanes.of(group).awaits(id));
  }

  /** The follower may have skipped one that was never acknowledged, so no cursor rules it out. */
  void onLate(KeptMessage message) {
    String group = message.group();
    if (!lanes.of(group).awaits(message.id())) {
      if (isFirst(message.id())) {
        Envelope.unwrap(message).ifPresent(fresh -> sessions.offerKept(fresh, message));
      } else {
        sessions.onFetched(message);
      }
    } else if (cursors.get(group) instanceof String before) {
      holds.merge(
          group, new Hold(before, message.id()), (old, next) -> new Hold(old.cursor, next.lastId));
    }
  }

  /** An id that is not proved may be another member's way to silence the true message. */
  boolean isFirstLive(KeptMessage message) {
    return message.proved() ? isFirst(message.id()) : !passedOn.contains(message.id());
  }

  boolean isFirst(String id) {
    return passedOn.add(id);
  }
}

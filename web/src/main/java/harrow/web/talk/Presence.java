package harrow.web.talk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.Absence;
import harrow.client.Event;
import harrow.client.Member;
import harrow.web.people.Person;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Who can hear this node in a group, who cannot, and how that has changed. */
final class Presence implements Item {
  enum Phase {
    /** The page may join it, and has not. */
    OFFERED,
    JOINING,
    OPEN,
    REKEYING,
    /** The node has refused or ended the membership, and only a person asks again. */
    CLOSED
  }

  /** A stretch of time, from {@code at}, in which so many were here and away. */
  record Era(long at, int here, int away) {}

  private static final int MOST_NAMES = 300;
  private static final int MOST_ERAS = 7;

  private final String group;
  private final Feed feed;
  private final Deque<Era> eras = new ArrayDeque<>();
  private Phase phase = Phase.OFFERED;
  private String reason = "";
  private String view = "";
  private String keyId = "";
  private Set<String> here = Set.of();
  private Set<String> away = Set.of();
  private List<String> passing = List.of();
  private boolean complete;
  private boolean granted = true;

  Presence(String group, Feed feed) {
    this.group = group;
    this.feed = feed;
    feed.publish(this);
  }

  static Set<String> names(List<Member> members) {
    return members.stream().map(Member::name).collect(Collectors.toCollection(TreeSet::new));
  }

  Phase phase() {
    return phase;
  }

  boolean isMember() {
    return phase == Phase.OPEN || phase == Phase.REKEYING;
  }

  /** Whether {@link #everyone} leaves nobody out. */
  boolean isComplete() {
    return complete;
  }

  Set<String> everyone() {
    Set<String> all = new TreeSet<>(here);
    all.addAll(away);
    return all;
  }

  Set<String> belonging() {
    Set<String> all = everyone();
    passing.forEach(all::remove);
    return all;
  }

  void enter(Phase next, String why) {
    phase = next;
    reason = why;
    complete &= isMember();
    feed.publish(this);
  }

  /** The node may come back with a credential for other groups. */
  void grant(boolean isGranted) {
    if (granted != isGranted) {
      granted = isGranted;
      feed.publish(this);
    }
  }

  void rekey() {
    if (phase == Phase.OPEN) {
      enter(Phase.REKEYING, "");
    }
  }

  /** Until the node knows better, whoever has gone counts as away, and more may be. */
  void install(Event.View next) {
    away = everyone();
    here = names(next.members());
    away.removeAll(here);
    view = next.view();
    keyId = next.keyId();
    complete = false;
    enter(Phase.OPEN, "");
  }

  /** Returns whether it was of the current view. */
  boolean learn(Absence absence) {
    if (!isMember() || !absence.view().equals(view)) {
      return false;
    }
    passing = absence.passing();
    Set<String> missing = new TreeSet<>(absence.missing());
    boolean newEra =
        !(eras.peekLast() instanceof Era last
            && last.here() == here.size()
            && last.away() == missing.size());
    if (newEra) {
      eras.add(new Era(System.currentTimeMillis(), here.size(), missing.size()));
      if (eras.size() > MOST_ERAS) {
        eras.removeFirst();
      }
    }
    if (newEra || !missing.equals(away) || complete != absence.complete()) {
      away = missing;
      complete = absence.complete();
      feed.publish(this);
    }
    return true;
  }

  @Override
  public boolean isFor(Person person) {
    return person.mayUse(group);
  }

  @Override
  public void describe(ObjectNode json) {
    json.put("type", "group")
        .put("group", group)
        .put("phase", phase.name().toLowerCase(Locale.ROOT))
        .put("granted", granted)
        .put("reason", reason)
        .put("keyId", keyId)
        .putPOJO("here", Roll.of(here, MOST_NAMES))
        .putPOJO("away", Roll.of(away, MOST_NAMES))
        .put("complete", complete)
        .putPOJO("eras", eras);
  }
}

package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.link.Channel;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.LinkedHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Backs off from newcomers that keep failing to join (V19). It is no verdict, since an honest one
 * may be failing through no fault of its own. So the first waits are short enough for a heal.
 */
final class Probation {
  /** So many attempts may fail before it has to wait. In a storm of merges some always do. */
  private static final int FREE_FAILURES = 2;

  private static final long FIRST_WAIT_US = SECOND;

  /** One that merely declines or moves away costs no more than one that joins and leaves. */
  private static final int DOUBLINGS_FOR_FAILURES = 2;

  private static final int DOUBLINGS_FOR_SILENCES = 5;
  private static final long MEMORY_US = 600 * SECOND;

  /** Newcomers that found no room together try again up to this far apart, since one may fit. */
  private static final int STAGGER_US = (int) Promised.HEAL_US;

  /** Overflow forgets the one that failed longest ago. */
  private static final int MAX_DEVICES = 64;

  private static final class Record {
    int failures;

    /** How often it has kept the group waiting, though its link was up. */
    int silences;

    /** It has been caught out (V20), and so waits even while the view lists it. */
    boolean shunned;

    /** There was no room for it (T14). Even a member without a view keeps it waiting so long. */
    long postponedUntilUs = LONG_AGO;

    long failedUs = LONG_AGO;
    long waitsSinceUs = LONG_AGO;

    long waitUs() {
      return Math.max(
          doubled(FIRST_WAIT_US, failures, DOUBLINGS_FOR_FAILURES),
          doubled(FIRST_WAIT_US << DOUBLINGS_FOR_FAILURES, silences, DOUBLINGS_FOR_SILENCES));
    }

    private static long doubled(long firstUs, int count, int mostDoublings) {
      int beyond = count - FREE_FAILURES - 1;
      return beyond < 0 ? 0 : firstUs << Math.min(beyond, mostDoublings);
    }
  }

  private final Station station;
  private final Agenda agenda;
  private final Views views;
  private final Predicate<Channel> isUnvettedJoiner;
  private final LinkedHashMap<String, Record> records = new LinkedHashMap<>();

  /** For how long this member has hung from newcomers since its last install. */
  private long hungUs;

  private long polledUs;

  Probation(Station station, Views views, Predicate<Channel> isUnvettedJoiner) {
    this.isUnvettedJoiner = isUnvettedJoiner;
    this.station = station;
    agenda = station.agenda;
    this.views = views;
  }

  /**
   * An attempt is over here. One that has answered is blamed only if answers may have spoilt it.
   * One that still had time to answer is not blamed.
   */
  void review(RollCall attempt, boolean mayBeSpoilt) {
    for (Channel child : attempt.called()) {
      if (isNewcomer(child)
          && !attempt.awaits(child)
          && (attempt.sizeBelow(child) == 0 || mayBeSpoilt)) {
        fail(child, attempt.wasIgnoredBy(child));
      }
    }
  }

  private Record fail(Channel link, boolean silent) {
    Record record = records.remove(link.name());
    if (record == null || agenda.nowUs() - record.failedUs > MEMORY_US) {
      record = new Record();
    }
    record.failures++;
    record.silences += silent ? 1 : 0;
    record.failedUs = record.waitsSinceUs = agenda.nowUs();
    records.put(link.name(), record);
    if (records.size() > MAX_DEVICES) {
      records.pollFirstEntry();
    }
    return record;
  }

  /** A link that has failed excuses what failed with it. The root is wary enough of that (V19). */
  void onReset(Channel link, boolean parent) {
    if (records.get(link.name()) instanceof Record record) {
      record.failures = 0;
    }
    hungUs = parent && !isSealingInDoubt() ? 0 : hungUs;
  }

  /** It must stay for the whole of its wait. */
  void onAttached(Channel child) {
    if (records.get(child.name()) instanceof Record record && isNewcomer(child)) {
      record.waitsSinceUs = agenda.nowUs();
    }
  }

  /** Whether that node is not to be called, heeded or hung from just now. */
  boolean keepsWaiting(Channel link) {
    return hasNoRoomFor(link)
        || isUnvettedJoiner.test(link)
        || (records.get(link.name()) instanceof Record record
            && (!agenda.due(record.postponedUntilUs)
                || ((record.shunned || isNewcomer(link))
                    && !agenda.due(record.waitsSinceUs + record.waitUs()))));
  }

  /** T14: whether the view is full without that device. */
  boolean hasNoRoomFor(Channel link) {
    return views.current() instanceof View view
        && view.roster().size() >= station.maxMembers
        && view.roster().indexOf(link.name()) < 0;
  }

  /**
   * Whether a parent that the view does not list has had its time to bring about one that does. So
   * long as a member hangs from it, nobody else can call the roll.
   *
   * @param slackUs what a roll call takes more in a deep tree
   */
  boolean givesUpOn(@Nullable Channel parent, long slackUs) {
    long elapsedUs = Math.min(agenda.nowUs() - polledUs, Promised.FADE_US);
    polledUs = agenda.nowUs();
    if (parent == null || !isNewcomer(parent)) {
      hungUs = Math.max(0, hungUs - elapsedUs);
      return false;
    }
    hungUs += elapsedUs;
    if (hungUs < (isSealingInDoubt() ? Promised.HEAL_US : 2 * Promised.HEAL_US + slackUs)) {
      return false;
    }
    hungUs = 0;
    // It has had the time for several attempts, and this side needs some for its own.
    makeWait(parent);
    return true;
  }

  /** V20. A first timeout may be bad luck, and costs only the shortest wait. */
  void shun(Channel child, boolean proved) {
    boolean sure = proved || hasShunned(child);
    Record record = makeWait(child);
    record.shunned = true;
    record.silences += sure ? DOUBLINGS_FOR_SILENCES : 0;
  }

  boolean hasShunned(Channel child) {
    return records.get(child.name()) instanceof Record record
        && record.shunned
        && agenda.nowUs() - record.failedUs <= MEMORY_US;
  }

  /** T14: there is no room for it. That is no fault of its own, so the wait does not grow. */
  void postpone(Channel link) {
    Record record = fail(link, false);
    record.failures = 0;
    record.postponedUntilUs = agenda.nowUs() + Promised.SPLIT_US + station.pick(STAGGER_US);
  }

  private Record makeWait(Channel link) {
    Record record = fail(link, true);
    record.silences = Math.max(record.silences, FREE_FAILURES + 1);
    return record;
  }

  /** Whether a member may have departed, and the others go on sealing under its key. */
  boolean isSealingInDoubt() {
    return views.open() instanceof View view
        && view.followers().covered().cardinality() < view.roster().size();
  }

  /** A member without a view has nothing to lose by anybody. */
  private boolean isNewcomer(Channel link) {
    return views.current() instanceof View view && !view.lists(link);
  }

  void onInstalled(Roster roster) {
    hungUs = 0;
    records.forEach((name, record) -> {
      if (roster.indexOf(name) >= 0) {
        record.waitsSinceUs = record.postponedUntilUs = LONG_AGO;
      }
    });
    records
        .entrySet()
        .removeIf(each -> roster.indexOf(each.getKey()) >= 0 && !each.getValue().shunned);
  }

  /** Every member has installed that view, which clears even those who were shunned. */
  void onSettled(Roster roster) {
    records.keySet().removeIf(name -> roster.indexOf(name) >= 0);
  }
}

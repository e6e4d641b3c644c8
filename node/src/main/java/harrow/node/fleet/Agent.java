package harrow.node.fleet;

import static harrow.protocol.station.Agenda.NEVER;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's part in its fleet: as a device, as a coordinator, or both. */
public final class Agent {
  private final Host host;
  private final Obedience obedience;
  private final Reporter reporter;
  private final @Nullable Visit home;
  private final @Nullable Rounds rounds;

  /**
   * Nothing is joined until the first {@link #advance}.
   *
   * @param fleet the group in which this device reports and is instructed, or empty
   * @param list the devices that it coordinates, if it does
   */
  public Agent(
      Host host,
      String fleet,
      List<String> coordinators,
      AssignmentFiles.Found found,
      @Nullable FleetList list) {
    this.host = host;
    String me = host.identity().name();
    obedience = new Obedience(host, coordinators, found);
    reporter = new Reporter(host);
    home =
        fleet.isEmpty()
            ? null
            : new Visit(host.switchboard(), me, fleet, key -> isAbout(me, key), host::wake);
    rounds = list == null ? null : new Rounds(host, fleet, list);
    if (rounds instanceof Rounds visits) {
      host.switchboard().whenJoined(visits::onJoin);
    }
  }

  private static boolean isAbout(String device, String key) {
    List<String> parts = Board.partsOf(key);
    return parts.size() > 1 && parts.get(1).equals(device);
  }

  /** Call it before the node joins anything, with the groups that its settings name. */
  public void start(long nowUs, List<String> named) {
    obedience.start(nowUs, named);
  }

  /** Takes the groups that the settings now name, and returns those that the node is to stay in. */
  public List<String> groupsGiven(List<String> named) {
    return obedience.groupsGiven(named);
  }

  /** Takes the list of the devices that it coordinates, as that now is. */
  public void follow(FleetList list) {
    if (rounds != null) {
      rounds.follow(list);
      host.wake();
    }
  }

  /** Does what is due, and returns when to be called again, unless it wakes its host first. */
  public long advance(long nowUs) {
    if (host.switchboard().isStopping()) {
      return NEVER;
    }
    long nextUs = rounds == null ? NEVER : rounds.advance(nowUs);
    if (home != null) {
      obedience.yieldToDevice(nowUs);
      nextUs = Math.min(nextUs, home.advance(nowUs));
      if (home.isInformed()) {
        obedience.obey(nowUs, home);
        if (obedience.takeNews()) {
          reporter.reportNow();
        }
        // The report goes first, so whoever has the answer sees the device in its new groups.
        nextUs = Math.min(nextUs, reporter.advance(nowUs, home));
        obedience.answer(nowUs, home);
      }
    }
    return Math.min(nextUs, obedience.save(nowUs));
  }
}

package harrow.protocol;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.directory.Directory;
import harrow.protocol.link.Links;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Station;

/** Says which of an engine's parts have a turn in a poll, and in what order. */
final class PollCycle {
  /** The services also watch the links, so they join a poll this often though nothing is due. */
  private static final long TEND_US = 10 * Agenda.TICK_US;

  /** O9: the groups' memory is counted again after so much input, which is little of any ration. */
  private static final int COUNT_BYTES = 32 << 10;

  private static final long COUNT_US = TEND_US;

  private final Station station;
  private final Dispatcher dispatcher;
  private final Links links;
  private final Groups groups;
  private final Directory directory;
  private final Runnable followGroups;

  /** Whether the last poll found a link or a view changing, so that the next should not wait. */
  private boolean hurried;

  private boolean changing;

  /** When the services last had a turn, and when they have asked for the next. */
  private long tendedUs = Agenda.LONG_AGO;

  private long servicesUs = NEVER;
  private long uncountedBytes;
  private long countedUs = Agenda.LONG_AGO;

  PollCycle(Station station, Dispatcher dispatcher, Directory directory, Runnable followGroups) {
    this.station = station;
    this.dispatcher = dispatcher;
    links = dispatcher.links;
    groups = dispatcher.groups;
    this.directory = directory;
    this.followGroups = followGroups;
  }

  void onInput(int bytes) {
    uncountedBytes += bytes;
  }

  long restsUntilUs() {
    return station.agenda.restsUntilUs(hurried);
  }

  /** Gives a turn to the links, services and groups that are due, and then sends. */
  void poll() {
    Agenda agenda = station.agenda;
    groups.takeTurns();
    links.judge();
    boolean tends = agenda.takeStir() || links.isStirred() || servicesAreDue();
    if (tends) {
      tendedUs = agenda.nowUs();
      agenda.beginTurn();
      dispatcher.pollServices();
      servicesUs = agenda.turnDueUs();
    }
    if ((tends && agenda.nowUs() - countedUs >= COUNT_US)
        || uncountedBytes > COUNT_BYTES
        || station.isShortOfMemory()) {
      countedUs = agenda.nowUs();
      uncountedBytes = 0;
      groups.ration();
    }
    boolean steered = groups.poll();
    if (tends || steered) {
      agenda.beginTurn();
      changing = groups.stand(directory);
      followGroups.run();
      servicesUs = Math.min(servicesUs, agenda.turnDueUs());
      // A group may have left the services something to do.
      tendedUs = steered ? Agenda.LONG_AGO : tendedUs;
    }
    hurried = changing || links.isStirred();
    station.effects.burst(links::flush);
    if (station.checks.isSpent() || station.exchanges.isSpent()) {
      // O11: the links have had their turn, so the work can go on.
      agenda.output();
    }
  }

  private boolean servicesAreDue() {
    return station.nowUs() - tendedUs >= TEND_US
        || !station.isBriefed()
        || station.agenda.due(servicesUs);
  }
}

package harrow.lab.real;

import harrow.lab.delay.DelayLine;
import harrow.lab.direct.Arrival;
import harrow.lab.direct.Director;
import harrow.lab.linux.RunClock;
import harrow.lab.record.Recording;
import harrow.lab.report.Measurements;
import harrow.lab.schedule.Freeze;
import harrow.lab.schedule.Step;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/** One machine's part in a run, in real time: form the groups, play the schedule, finish. */
public final class Performance implements AutoCloseable {
  /** What was recorded and measured on this machine. */
  public record Result(
      Recording recording,
      Map<Integer, Measurements.Node> nodes,
      List<Measurements.Uplink> uplinks,
      List<String> notApplied,
      Strain strain,
      List<Freeze> freezes) {}

  private static final long SECOND_US = 1_000_000;
  private static final long FORMING_POLL_US = 200_000;
  private static final int PROGRESS_EVERY_S = 10;

  /** Longer than a delivery has been seen to lie unread, and than machines' clocks differ. */
  private static final long LAST_READING_US = SECOND_US;

  private static final long SETTLING_POLL_US = 20_000;

  private final Setting setting;
  private final Shaping shaping;
  private final Busiest busiest;
  private final Consumer<String> progress;
  private final Testbed testbed;
  private final Director director;
  private final FreezeWatch freezeWatch;
  private long zeroUs = Long.MAX_VALUE;
  private int stepsShown;

  public Performance(Setting setting, Shaping shaping, Busiest busiest, Consumer<String> progress)
      throws IOException {
    setting.requireMemory();
    this.setting = setting;
    this.shaping = shaping;
    this.busiest = busiest;
    this.progress = progress;
    testbed = new Testbed(setting, shaping, busiest);
    director = testbed.director;
    freezeWatch = new FreezeWatch(setting.local());
  }

  public Director director() {
    return director;
  }

  /** Starts the nodes, and returns whether their groups formed in time. */
  public boolean form(long deadlineUs) {
    long startUs = RunClock.nowUs();
    progress.accept(
        "starting %d nodes; logs in %s".formatted(setting.local().size(), setting.logs()));
    director.start();
    for (long shownUs = startUs; !director.unformed().isEmpty(); ) {
      long nowUs = RunClock.nowUs();
      if (nowUs >= deadlineUs || testbed.fleet.anyFailed()) {
        return false;
      }
      if (nowUs >= shownUs + PROGRESS_EVERY_S * SECOND_US) {
        shownUs = nowUs;
        progress.accept("waiting for " + director.unformed().size() + " groups to form");
      }
      RunClock.sleepUntil(Math.min(deadlineUs, nowUs + FORMING_POLL_US));
    }
    progress.accept("groups formed in " + seconds(RunClock.nowUs() - startUs));
    return true;
  }

  /** Makes this time 0. The lead and the tally are those of {@link Busiest#watch}. */
  public void begin(long zeroUs, long leadUs, Busiest.Tally tally) {
    this.zeroUs = zeroUs;
    freezeWatch.start();
    director.begin(zeroUs);
    busiest.watch(zeroUs, leadUs, testbed.firewall, director.chronicle(), tally);
  }

  /** Plays to the end, calling back on this thread once a second. */
  public void play(LongConsumer eachSecond) {
    Meter meter = testbed.meter();
    long dueUs = zeroUs;
    int second = 1;
    ArrayDeque<Arrival> drawn = new ArrayDeque<>();
    for (long nowUs = RunClock.nowUs(); !director.over(nowUs); nowUs = RunClock.nowUs()) {
      meter.directed(nowUs - dueUs);
      while (!drawn.isEmpty() && drawn.getFirst().dueUs() <= nowUs) {
        Arrival arrival = drawn.removeFirst();
        director.application(arrival.node()).offer(nowUs, arrival);
      }
      director.advance(nowUs);
      // Most of the traffic is other machines'. Drawing it ahead lets this one sleep through that.
      director.arrivals(director.nextStepUs(), drawn::add);
      dueUs = drawn.isEmpty() ? director.nextStepUs() : drawn.getFirst().dueUs();
      if (nowUs >= zeroUs + setting.plan().scenario().durationUs()) {
        meter.trafficStopped();
      }
      if (nowUs >= zeroUs + second * SECOND_US) {
        meter.secondPassed();
        show(second++, meter);
        eachSecond.accept(nowUs);
      }
      // Sends are gathered into ticks, but an event is never put off.
      RunClock.sleepUntil(
          Math.min(RunClock.tickAt(dueUs, setting.tickUs()), director.nextStepUs()));
    }
  }

  /** Ends the recording, whether or not time 0 ever came, and then the nodes. */
  public Result finish() {
    if (zeroUs == Long.MAX_VALUE) {
      testbed.begin();
    }
    long endUs = RunClock.nowUs();
    director.callTime();
    // Other machines are about to stop their nodes, which could then vouch for what nobody read.
    boolean alone = setting.local().size() == setting.plan().nodes().size();
    if (!alone) {
      director.ignoreOutcomes();
    }
    Map<Integer, Measurements.Node> nodes = testbed.meter().nodes();
    List<Measurements.Uplink> uplinks = shaping.line().map(DelayLine::uplinks).orElse(List.of());
    Strain strain = testbed.meter().strain();
    if (alone) {
      readToTheEnd();
    } else {
      RunClock.sleepUntil(RunClock.nowUs() + LAST_READING_US);
    }
    Result result =
        new Result(
            director.finish(endUs),
            nodes,
            uplinks,
            testbed.notApplied(),
            strain,
            freezeWatch.freezes());
    testbed.fleet.close();
    return result;
  }

  @Override
  public void close() {
    freezeWatch.close();
    testbed.close();
  }

  /** However far behind the nodes or the lab are, no record may lack what another speaks of. */
  private void readToTheEnd() {
    int open = director.openSends();
    if (open > 0) {
      progress.accept("waiting for the outcomes of " + open + " sends");
    }
    awaitNone(director::openSends);
    director.ignoreOutcomes();
    director.mark(RunClock.nowUs());
    awaitNone(director::shortOfMark);
  }

  /** Waits for as long as the count keeps falling. */
  private static void awaitNone(IntSupplier count) {
    long fellUs = RunClock.nowUs();
    for (int left = count.getAsInt();
        left > 0 && RunClock.nowUs() < fellUs + Director.SETTLING_US; ) {
      RunClock.sleepUntil(RunClock.nowUs() + SETTLING_POLL_US);
      int before = left;
      left = count.getAsInt();
      fellUs = left < before ? RunClock.nowUs() : fellUs;
    }
  }

  private void show(int second, Meter meter) {
    List<Step> steps = director.chronicle().steps();
    for (Step step : steps.subList(stepsShown, steps.size())) {
      progress.accept(seconds(step.atUs() - zeroUs) + ": " + step.describe());
    }
    stepsShown = steps.size();
    if (second % PROGRESS_EVERY_S == 0) {
      progress.accept(
          "%s, traffic until %s; machine %.0f%% busy"
              .formatted(
                  seconds(second * SECOND_US),
                  seconds(setting.plan().scenario().durationUs()),
                  meter.lastSecondPercent()));
    }
  }

  private static String seconds(long timeUs) {
    return String.format(Locale.ROOT, "%.1f s", timeUs / 1e6);
  }
}

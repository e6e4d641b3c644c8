package harrow.protocol.link;

import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;

/** Decides what a link sends in a poll: segments, a probe, a bare acknowledgement, or nothing. */
final class Dispatcher {
  final Cadence cadence;
  final Transmitter transmitter;
  private final Links links;
  private final Agenda agenda;
  private final Line line;
  private final Window window;
  private final Detector detector;
  private final Watch watch;
  private boolean probeNow;

  Dispatcher(
      Links links, Line line, RoundTrip roundTrip, Window window, Detector detector, Watch watch) {
    this.links = links;
    this.line = line;
    this.window = window;
    this.detector = detector;
    this.watch = watch;
    agenda = links.station.agenda;
    cadence = new Cadence(agenda);
    transmitter = new Transmitter(links, roundTrip, window, detector);
  }

  /** The next flush probes, whether or not a probe is due. */
  void probe() {
    probeNow = true;
  }

  /** Sends segments between polls. */
  void push(Stream stream) {
    Session session = line.current();
    if (session != null && transmitter.sendSegments(session, stream, false)) {
      detector.asked(agenda.nowUs());
    }
  }

  /** Sends what is due, and returns whether the link needs further polls. */
  boolean flush(Stream stream) {
    long nowUs = agenda.nowUs();
    window.thrifty(detector.isThrifty(nowUs));
    detector.pressure(cadence.pressure(), nowUs);
    transmitter.lazy(!watch.isOn() && detector.isThrifty(nowUs));
    Session session = line.current();
    boolean wanted = watch.isOn() || !stream.outbound.isIdle();
    boolean probe = probeNow || (wanted && watch.probeAtUs(stream.outbound) <= nowUs);
    probeNow = false;
    if (probe) {
      line.dialIfInDoubt(nowUs);
    }

    boolean gathering = !probe && cadence.isGathering(stream.outbound);
    boolean sent =
        session != null && !gathering && transmitter.sendSegments(session, stream, probe);
    boolean bare = !sent && (probe || cadence.mustAcknowledge());
    if (session != null && bare) {
      transmitter.transmit(session, stream, probe, probe ? stream.outbound.overdue(nowUs) : null);
    }

    if (!wanted) {
      detector.forget();
    } else if (probe || sent) {
      detector.asked(nowUs);
    }
    boolean owing = cadence.flushed(sent, session == null || sent || bare);
    if (stream.reviewBacklog(gathering)) {
      links.stir();
      agenda.soon();
    }
    if (wanted) {
      agenda.wakeAt(Math.min(watch.probeAtUs(stream.outbound), watch.verdictAtUs()));
      agenda.due(detector.doubtAtUs());
    }
    return wanted || owing;
  }
}

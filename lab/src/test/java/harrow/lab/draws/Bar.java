package harrow.lab.draws;

import harrow.lab.report.Report;
import java.util.Locale;
import java.util.function.Function;

/** The most that one figure of a report may be. */
public record Bar(Figure figure, double limit) {
  public enum Figure {
    WAIT_P99(report -> report.waitMs().p99()),
    WAIT_MAX(report -> report.waitMs().max()),
    FORMED_S(report -> report.detail().formedS()),
    CALM_WAIT_P50(report -> report.calmWaitMs().p50()),
    CALM_WAIT_P99(report -> report.calmWaitMs().p99()),
    URGENT_WAIT_P99(report -> report.urgentWaitMs().p99()),
    SPLIT_P99(report -> report.splitMs().p99()),
    SPLIT_MAX(report -> report.splitMs().max()),
    HEAL_P99(report -> report.healMs().p99()),
    HEAL_MAX(report -> report.healMs().max()),
    CATCH_UP_MAX(report -> report.kept().catchUpMs().max()),
    DROPPED_PERCENT(report -> report.uplink().droppedPercent()),
    UPLINK_KBIT_S(report -> report.uplink().kbitSMean()),
    DH_MAX(report -> report.rekey().dhMax()),
    SIGNATURE_CHECKS_MAX(report -> report.rekey().signatureChecksMax()),
    EVICTIONS(Report::evictions),
    VIEWS(report -> report.detail().auditedViews());

    private final Function<Report, Number> reading;

    Figure(Function<Report, Number> reading) {
      this.reading = reading;
    }

    public Bar atMost(double limit) {
      return new Bar(this, limit);
    }

    public Bar below(double limit) {
      return atMost(Math.nextDown(limit));
    }

    /** A figure that the report lacks meets no bar. */
    double in(Report report) {
      Number value = reading.apply(report);
      return value == null ? Double.POSITIVE_INFINITY : value.doubleValue();
    }

    String key() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}

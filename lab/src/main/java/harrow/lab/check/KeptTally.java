package harrow.lab.check;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import harrow.lab.record.Spread;
import harrow.lab.report.Report;
import java.util.Map;
import java.util.TreeMap;

/** What became of the deliveries that kept messages were owed. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class KeptTally {
  long owed;
  long lost;
  long repeated;

  /** By the site that had been away, whether it sent the messages or got them. */
  Map<String, Spread> catchUps = new TreeMap<>();

  Spread catchUpsOf(String site) {
    return catchUps.computeIfAbsent(site, _ -> new Spread());
  }

  void add(KeptTally other) {
    owed += other.owed;
    lost += other.lost;
    repeated += other.repeated;
    other.catchUps.forEach((site, spread) -> catchUpsOf(site).addAll(spread));
  }

  Report.Kept report() {
    Spread all = new Spread();
    Map<String, Report.Percentiles> bySite = new TreeMap<>();
    catchUps.forEach((site, spread) -> {
      all.addAll(spread);
      bySite.put(site, Verdict.percentiles(spread));
    });
    return new Report.Kept(owed, all.count(), lost, repeated, Verdict.percentiles(all), bySite);
  }
}

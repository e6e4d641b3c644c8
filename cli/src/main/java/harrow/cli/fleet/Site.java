package harrow.cli.fleet;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The devices with one label, the worst first. */
record Site(String name, List<Sighting> devices) {
  static final Comparator<Site> WORST_FIRST =
      Comparator.comparing((Site site) -> !site.isOutOfTouch())
          .thenComparing(Site::worst)
          .thenComparing(site -> -site.with(site.worst()).size())
          .thenComparing(Site::name);

  long size() {
    return devices.stream().filter(Sighting::counts).count();
  }

  long inTouch() {
    return devices.stream().filter(Sighting::isInTouch).count();
  }

  boolean isOutOfTouch() {
    return size() > 0 && inTouch() == 0;
  }

  Concern worst() {
    return Concern.worstOf(devices.getFirst());
  }

  List<Sighting> with(Concern concern) {
    return devices.stream().filter(concern::holdsOf).toList();
  }

  Optional<Long> heardMs() {
    return devices.stream().flatMap(each -> each.heardMs().stream()).max(Long::compare);
  }
}

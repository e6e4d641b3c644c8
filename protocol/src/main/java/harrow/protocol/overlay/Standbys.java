package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Station;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shakes hands, at leisure, with those whom a search would try first (T11). Left until a fault,
 * everyone's handshakes would come at once, and crowd out the roll call.
 */
final class Standbys {
  private static final int IN_SITE = 2;
  private static final int BETWEEN_SITES = 12;
  private static final long SETTLING_US = 3 * SECOND;
  private static final int MAX_GAP_US = (int) (2000 * MS);

  /** Idle sessions are closed in the end, and peers restart. */
  private static final long REVIEW_US = 120 * SECOND;

  private final Station station;
  private final Links links;
  private @Nullable Shape shape;
  private long nextUs;
  private int tried;

  Standbys(Station station, Links links) {
    this.station = station;
    this.links = links;
  }

  void reshape(Shape newShape) {
    shape = newShape;
    tried = 0;
    nextUs = station.nowUs() + SETTLING_US + station.pick(MAX_GAP_US);
  }

  void poll(Link parent) {
    if (shape == null || station.nowUs() < nextUs) {
      return;
    }
    List<Member> first = shape.betters(1, parent.isFar() ? BETWEEN_SITES : IN_SITE);
    while (tried < first.size()) {
      Link link = links.to(first.get(tried).contact());
      if (link.hasSession()) {
        tried++;
      } else {
        if (!link.isCrowded()) {
          tried++;
          link.knock();
        }
        nextUs = station.nowUs() + station.pick(MAX_GAP_US);
        return;
      }
    }
    tried = 0;
    nextUs = station.nowUs() + REVIEW_US;
  }
}

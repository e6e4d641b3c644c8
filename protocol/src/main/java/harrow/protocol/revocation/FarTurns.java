package harrow.protocol.revocation;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.link.Link;
import harrow.protocol.station.Agenda;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Long news goes first to one peer at each far site, which passes it on there, so that its copies
 * do not share that site's uplink (R1). The others are answered once that peer has had it for a
 * moment.
 */
final class FarTurns {
  /** Fewer cross the thinnest uplink in half a second. */
  private static final int LONG_NEWS = 32;

  /**
   * What a statement takes at a quarter of that uplink. It bounds the wait for a peer that stalls.
   */
  private static final long STATEMENT_US = 45 * MS;

  private static final long PASSING_ON_US = SECOND;

  private static final class Turn {
    final Link first;
    long hadItUs = NEVER;

    Turn(Link first) {
      this.first = first;
    }
  }

  private final Agenda agenda;
  private final Set<Link> told = new HashSet<>();
  private final Map<String, Turn> bySite = new HashMap<>();
  private long endUs;

  FarTurns(Agenda agenda) {
    this.agenda = agenda;
  }

  /** So many statements are about to be announced. */
  void onNews(int statements) {
    told.clear();
    bySite.clear();
    endUs = agenda.nowUs() + (statements < LONG_NEWS ? 0 : statements * STATEMENT_US);
  }

  void onTold(Link link) {
    if (link.isFar() && !link.isBystander() && !link.contact().site().isEmpty()) {
      told.add(link);
    }
  }

  /** Whether that peer's question is to be put off. */
  boolean mustWait(Link link) {
    if (!told.contains(link) || agenda.due(endUs)) {
      return false;
    }
    Turn turn = bySite.computeIfAbsent(link.contact().site(), _ -> new Turn(link));
    if (turn.first.hasSettledDigests()) {
      turn.hadItUs = Math.min(turn.hadItUs, agenda.nowUs());
    }
    return turn.first != link
        && (turn.hadItUs == NEVER || !agenda.due(turn.hadItUs + PASSING_ON_US));
  }

  void onReset(Link link) {
    told.remove(link);
    bySite.values().removeIf(turn -> turn.first == link);
  }
}

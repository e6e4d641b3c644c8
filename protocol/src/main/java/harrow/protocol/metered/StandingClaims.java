package harrow.protocol.metered;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.NodeFrame.Claim;
import harrow.protocol.station.Contact;
import java.util.LinkedHashMap;
import java.util.Optional;

/** Thins out the routine repeats of claims that go up a metered edge of the backbone (M4). */
public final class StandingClaims {
  private static final long GAP_US = 3600 * SECOND;

  /** How long the nodes above keep one. */
  public static final long LIFE_US = GAP_US + 60 * SECOND;

  /** A claim that is repeated sooner than this has a new cause, and must pass. */
  private static final long ROUTINE_US = 12 * SECOND;

  /** Overflow forgets the one that was made longest ago. */
  private static final int MAX_CLAIMS = 8192;

  private record Subject(String group, Contact claimant) {}

  private static final class History {
    long claimedUs = LONG_AGO;
    long lodgedUs = LONG_AGO;
  }

  private final LinkedHashMap<Subject, History> histories = new LinkedHashMap<>();

  /** What is to cross in place of that claim, if anything. */
  public Optional<Claim> thin(long nowUs, Claim claim) {
    Subject subject = new Subject(claim.group(), claim.claimant());
    History history = histories.getOrDefault(subject, new History());
    histories.putLast(subject, history);
    if (histories.size() > MAX_CLAIMS) {
      histories.pollFirstEntry();
    }
    boolean routine = history.claimedUs != LONG_AGO && nowUs - history.claimedUs >= ROUTINE_US;
    history.claimedUs = nowUs;
    if (!routine || !claim.insist() || claim.standing()) {
      history.lodgedUs = LONG_AGO;
      return Optional.of(claim);
    } else if (nowUs - history.lodgedUs < GAP_US) {
      return Optional.empty();
    }
    history.lodgedUs = nowUs;
    return Optional.of(claim.asStanding());
  }

  /** The way to the root has changed, so nobody above may hold them. */
  public void forget() {
    histories.clear();
  }
}

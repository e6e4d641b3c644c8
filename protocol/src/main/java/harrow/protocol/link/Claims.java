package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.api.Priority;
import harrow.protocol.station.Promised;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What has lately waited for room on a link or an uplink. Lower priorities leave it that (O14). */
final class Claims {
  /** Who still waits renews a claim at every poll, and even a busy node polls as often as this. */
  private static final long CLAIM_US = Promised.FADE_US / 5;

  private long latestUs = LONG_AGO;
  private long urgentUs = LONG_AGO;

  /** Its own queues put its urgent messages first already. */
  private @Nullable String urgentGroup;

  void add(long nowUs, Priority priority, @Nullable String group) {
    latestUs = nowUs;
    if (priority == Priority.URGENT) {
      urgentUs = nowUs;
      urgentGroup = group;
    }
  }

  boolean outrank(long nowUs, Priority priority, @Nullable String group) {
    return switch (priority) {
      case BULK -> nowUs - latestUs < CLAIM_US;
      case NORMAL -> nowUs - urgentUs < CLAIM_US && !Objects.equals(group, urgentGroup);
      case URGENT -> false;
    };
  }
}

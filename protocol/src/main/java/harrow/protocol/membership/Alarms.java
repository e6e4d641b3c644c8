package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.overlay.Tree;
import harrow.protocol.station.Agenda;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The members whose links have lately been given up, here or further down the tree (V1). A verdict
 * often comes while the tree is being mended, so each new parent is told again.
 */
final class Alarms {
  private static final long LIFE_US = 3 * SECOND;

  private final Agenda agenda;
  private final BitSet lost = new BitSet();
  private @Nullable Alarm news;
  private Tree.@Nullable Edge told;
  private boolean presuming;
  private long raisedUs = LONG_AGO;

  Alarms(Agenda agenda) {
    this.agenda = agenda;
  }

  void raise(Alarm alarm) {
    if (!isLive()) {
      clear();
    }
    BitSet all = (BitSet) alarm.lost().clone();
    if (news != null && news.view() == alarm.view()) {
      all.or(news.lost());
    }
    news = new Alarm(alarm.group(), alarm.view(), all);
    told = null;
    raisedUs = agenda.nowUs();
    lost.or(all);
  }

  /** These are as good as lost if this member becomes the root, but that is no news to a parent. */
  void presume(BitSet members) {
    lost.or(members);
    presuming = true;
  }

  /** If so, nobody has looked for them yet. */
  boolean isPresuming() {
    return presuming && isLive();
  }

  /** What that parent has yet to be told, once. */
  @Nullable Alarm newsFor(Tree.Edge parent) {
    boolean owed = told != parent && isLive();
    told = parent;
    return owed ? news : null;
  }

  BitSet named() {
    return isLive() ? lost : new BitSet();
  }

  void clear() {
    lost.clear();
    presuming = false;
    news = null;
  }

  private boolean isLive() {
    return agenda.nowUs() - raisedUs <= LIFE_US;
  }
}

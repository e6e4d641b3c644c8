package harrow.store;

import harrow.protocol.api.Bulk;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the members of a node's first view vouch for their records once more (X6). The first {@link
 * Echo} begins as each of them enters the view, and so lacks what they put before this one has.
 */
final class SecondEcho {
  /**
   * What an offer says of it. Members are given by their places in that view.
   *
   * @param askers those that have entered the view, and await this echo
   * @param answered those that gave their records after they had heard of all of them
   */
  record Round(long view, BitSet askers, BitSet answered) {
    static final Round NONE = new Round(0, new BitSet(), new BitSet());

    /**
     * Those that have answered are mostly the offer's sources, so only the difference is written.
     */
    void write(Writer out, Echo.Sources sources) {
      BitSet difference = (BitSet) answered.clone();
      difference.xor(sources.members());
      out.id(view).blob(askers.toByteArray()).blob(difference.toByteArray());
    }

    static Round read(Reader in, Echo.Sources sources) {
      Round round = new Round(in.id(), BitSet.valueOf(in.blob()), BitSet.valueOf(in.blob()));
      round.answered.xor(sources.members());
      return round;
    }

    boolean knowsOf(long itsView, BitSet some) {
      return view == itsView && includes(askers, some);
    }
  }

  /** Its state with one neighbour. */
  static final class Edge {
    Round heard = Round.NONE;

    /** That of the last offer of which all has been fetched. */
    Round pulled = Round.NONE;

    Round sent = Round.NONE;
  }

  private final String self;
  private final List<Partner> partners;
  private final BitSet askers = new BitSet();
  private final BitSet own = new BitSet();
  private Bulk.@Nullable View first;
  private Bulk.View view = new Bulk.View(0, List.of());
  private boolean isDone;

  SecondEcho(String self, List<Partner> partners) {
    this.self = self;
    this.partners = partners;
  }

  void onView(Bulk.View latest) {
    if (first != null && latest.id() == view.id()) {
      return;
    }
    view = latest;
    askers.clear();
    own.clear();
    if (view.members().contains(self)) {
      own.set(view.members().indexOf(self));
    }
    if (first == null) {
      first = latest;
      askers.or(own);
    }
  }

  void onLeft() {
    first = null;
    isDone = false;
    askers.clear();
  }

  void hearAskers() {
    for (Partner partner : partners) {
      if (partner.second.heard.view == view.id()) {
        askers.or(partner.second.heard.askers.get(0, view.members().size()));
      }
    }
  }

  /**
   * Whether all have answered this node. Nobody can enter a later view before this one has had its
   * first.
   */
  boolean isDone(Echo echo) {
    if (!isDone && first instanceof Bulk.View entered) {
      isDone =
          entered.id() == view.id()
              ? echo.covers(
                  partners.stream()
                      .map(each -> Echo.Sources.of(view.id(), answeredBy(each, own)))
                      .toList())
              : echo.lacking(echo.afterFirst()).findAny().isEmpty();
    }
    return isDone;
  }

  /** This node's own answer, and those that have come from these neighbours. */
  Round sum(Stream<Partner> sources) {
    if (askers.isEmpty()) {
      return Round.NONE;
    }
    BitSet answered = (BitSet) own.clone();
    sources.forEach(each -> answered.or(answeredBy(each, askers)));
    return new Round(view.id(), (BitSet) askers.clone(), answered);
  }

  /**
   * Whether it is worth an offer: it has an asker to pass on, or an answer for one beyond the
   * receiver.
   *
   * @param side the first echo that the receiver is offered
   * @param waits whether an answer waits until it is that of the whole side
   */
  boolean isNews(Round round, Partner receiver, Echo.Sources side, boolean waits) {
    Edge edge = receiver.second;
    if (askers.isEmpty() || round.equals(edge.sent)) {
      return false;
    }
    if (!edge.heard.knowsOf(view.id(), askers) && !edge.sent.knowsOf(view.id(), askers)) {
      return true;
    }
    boolean isAwaited =
        !includes(side.members(), askers) || receiver.sources().members().intersects(askers);
    return isAwaited
        && (!waits || (side.view() == view.id() && includes(round.answered, side.members())));
  }

  private BitSet answeredBy(Partner partner, BitSet whom) {
    BitSet answered = new BitSet();
    if (partner.second.pulled.knowsOf(view.id(), whom)) {
      answered.or(partner.second.pulled.answered);
    }
    if (partner.isHung() && view.members().contains(partner.neighbour.name())) {
      // The first echo waits for a disk that hung before it.
      answered.set(view.members().indexOf(partner.neighbour.name()));
    }
    return answered;
  }

  private static boolean includes(BitSet all, BitSet some) {
    BitSet rest = (BitSet) some.clone();
    rest.andNot(all);
    return rest.isEmpty();
  }
}

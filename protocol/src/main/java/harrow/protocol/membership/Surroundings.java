package harrow.protocol.membership;

import harrow.protocol.link.Channel;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Contact;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a change of view asks of the rest of a member. Nothing that it says can make an answer
 * wrong.
 */
interface Surroundings {
  /** The member as it would be listed now. */
  Member me(Contact contact);

  /** Whether to put off the answer, as for someone who is about to attach. */
  boolean awaitsArrivals(boolean mayCallAgain);

  /** Whether this member is still looking for somebody (T7). */
  boolean isSearching();

  /** Whether a member has come back into the tree where the call had already been answered. */
  boolean hasLatecomers();

  /** That child has taken the call elsewhere, where its answer may never count. */
  void onDeclined(Channel child);

  List<Roster> pastRosters();

  /** Whether the way to the root may be gone. */
  boolean doubtsItsWay();

  /** At the root: these have answered. Some may share a name, and may have vouched for it. */
  void onAnswered(List<Member> members, Predicate<String> vouched);

  /** Whether the view lists a member whose credential nobody will give. */
  boolean credentialsAreOverdue();

  /**
   * The attempt has led to a view, into which these move with this member once its flush is done.
   */
  void onDecided(View next, List<Member> movers, RollCall attempt);

  void onInstalled(Views.Succession succession);

  /** V23: a merge has brought nobody in, and has made no view. */
  void onCalledOff();
}

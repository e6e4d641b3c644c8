/* Order and stability within a view (O1 to O4). */

#define DELIVERING ((my.phase != ANSWERED && !my.fetching) || WEAKEN == DELIVERY_AFTER_ANSWER)

/* O3 and V3. */
inline deliver() {
  if
  :: my.view == FIRST && DELIVERING && !SIGNED -> my.delivered = my.held; checkOrder()
  :: else
  fi
}

/* O1. A call does not stop the sequencer; its answer does (V3). */
inline number() {
  d_step {
    my.view == FIRST && !my.stopped && my.held < MESSAGES &&
    (me == SEQUENCER || (WEAKEN == SECOND_SEQUENCER && !HEARS(SEQUENCER))) ->
    my.usurped = my.usurped | (me != SEQUENCER) << my.held;
    my.held++;
    deliver()
  }
}

inline copyNext(peer) {
  my.usurped = my.usurped | (node[peer].usurped & 1 << my.held);
  my.held++;
  deliver()
}

/*
 * The tree can change at any time, so the next message may come from any member that holds it.
 * Control frames overtake messages, so that member may have installed a later view by now.
 */
inline receive(peer) {
  d_step {
    HEARS(peer) && my.view == FIRST && node[peer].held > my.held ->
    reach(MESSAGE_FROM_AN_ENDED_VIEW, node[peer].view != FIRST && my.phase == OPEN);
    copyNext(peer)
  }
}

/* O4: leaves in `set` whom a member speaks for, and in `least` what all of them have delivered. */
inline sumUp(m) {
  set = ONLY(m);
  least = (node[m].view == FIRST -> node[m].delivered : 0);
  for (i : 0 .. MEMBERS - 1) {
    if
    :: node[i].parent == m && node[i].covered != NOBODY && COUNTS(i, m) ->
       set = set | node[i].covered;
       least = MIN(least, node[i].acknowledged)
    :: else
    fi
  }
}

/* O4 and O6: what the top of the tree concludes, and would pass down to the senders. */
inline conclude() {
  d_step {
    REPORTS && my.view != NO_VIEW ->
    sumUp(me);
    if
    :: my.view == FIRST &&
       (set == EVERYONE || (WEAKEN == STABLE_OVER_SURVIVORS && set == SIDE)) ->
       reach(STABLE_IN_THE_VIEW, least == MESSAGES);
       confirm(least, EVERYONE)
    :: my.view != FIRST && set == current.listed ->
       /* All have installed this view, which is the movers' acknowledgement up to the cut. */
       reach(PARTIAL_AFTER_FETCH,
             current.floor < current.cut && current.movers != EVERYONE);
       confirm(current.cut, current.movers)
    :: else
    fi
  }
}

/*
 * A member hangs from any that outranks it, and moves by reporting to another. It may have
 * installed a view before its parent, which keeps such an early report until it has too.
 * If neither the parent nor the coverage changes, this step is an acknowledgement that is not late.
 */
inline report(peer) {
  d_step {
    REPORTS && peer < me && HEARS(peer) &&
    my.view != NO_VIEW &&
    (node[peer].view == my.view || (my.view != FIRST && node[peer].attempt == my.view)) ->
    sumUp(me);
    my.late = (peer == my.parent -> my.late : 0);
    my.overtaken = my.late != 0 && (my.overtaken || set != my.covered);
    my.parent = peer;
    my.covered = (WEAKEN == ACK_WITHOUT_COVERAGE -> set | my.covered : set);
    my.acknowledged = least
  }
}

/* An acknowledgement that is slow on its way. Later ones, and later reports, may overtake it. */
inline acknowledge() {
  d_step {
    my.view == FIRST && my.covered != NOBODY && my.late == 0 ->
    sumUp(me);
    my.late = (set == my.covered && least > my.acknowledged -> least : 0)
  }
}

/* It arrives, and counts only if it names the report that the parent now holds. */
inline takeAck() {
  d_step {
    my.late != 0 ->
    reach(OVERTAKEN_ACK, my.overtaken && my.late > my.acknowledged);
    if
    :: !my.overtaken || WEAKEN == ACK_FOR_A_LATER_REPORT ->
       my.acknowledged = MAX(my.acknowledged, my.late)
    :: else
    fi;
    my.late = 0;
    my.overtaken = false
  }
}

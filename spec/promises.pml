/* What is checked, and the ways in which the tests make sure that the checks can fail. */

/* -DWEAKEN=... breaks one rule. */
#define STABLE_OVER_SURVIVORS   1
#define ACK_WITHOUT_COVERAGE    2
#define PARTIAL_FROM_THE_CUT    3
#define SKIPPED_FLUSH           4
#define DELIVERY_AFTER_ANSWER   5
#define ABANDONED_INSTALL       6
#define SECOND_SEQUENCER        7
#define DROPPED_MEMBER          8
#define REUSED_LEAF             9
#define HASHED_OLD_KEY          10
#define DECIDED_AFTER_DISMISSAL 11
#define CARRYING_ON_UNDISMISSED 12
#define DISMISSAL_UNDOES_TWO    13
#define ANSWER_WHILE_FETCHING   14
#ifndef WEAKEN
#define WEAKEN                  0
#endif

/* -DSEEK=... fails on reaching a situation, which shows that the model does reach it. */
#define STABLE_IN_THE_VIEW      1
#define STABLE_AT_THE_CHANGE    2
#define PARTIAL_AFTER_FETCH     3
#define UNKNOWN_YET_DELIVERED   4
#define TWO_SIDES               5
#define MERGE                   6
#define RETURN_AFTER_CRASH      7
#define STABLE_AFTER_DISMISSAL  8
#define VIEW_AFTER_DISMISSAL    9
#define DEFERRED_ANSWER         10
#ifndef SEEK
#define SEEK                    0
#endif

/* Spin reports an assertion by its text, so each goes through a variable that names it. */
hidden byte freshKey, onlyMembers, oneOrder, movedTogether, stableIsSaved, partialIsSaved;
hidden byte stoppedSending, notReached;
hidden byte j, k, position, witnesses;

#define check(promise, holds)  promise = (holds); assert(promise)
#define reach(situation, here) check(notReached, !(SEEK == situation && (here)))

/* Promises 1 and 2. Whoever has a leaf in the tree can compute the key, installed or not. */
inline checkKey() {
  check(onlyMembers, WITHIN(OWNERS(next.leaves), next.listed));
  check(freshKey, next.leaves == next.listed << MEMBERS * COMING && HAS(next.listed, me))
}

/* Promise 3: any two members, on whatever sides, have delivered prefixes of one order. */
inline checkOrder() {
  for (j : 0 .. MEMBERS - 1) {
    check(oneOrder,
          ((my.usurped ^ node[j].usurped) & ((1 << MIN(my.delivered, node[j].delivered)) - 1)) == 0)
  }
  skip
}

/* Promise 3: we come from the view that the others were told, with what they delivered there. */
inline checkTransition() {
  check(movedTogether, my.view == part(COMING, me).origin);
  for (j : 0 .. MEMBERS - 1) {
    check(movedTogether,
          !(my.view == FIRST && part(COMING, j).installed && HAS(next.movers, j)) ||
          node[j].delivered == my.delivered)
  }
}

/* Promise 5, as V11 relies on it: whoever a view lists sends no more in the one it came from. */
inline checkSilence() {
  for (k : 1 .. ATTEMPTS) {
    for (j : 0 .. MEMBERS - 1) {
      check(stoppedSending,
            !(terms(k).answered && HAS(terms(k).listed, j) && part(k, j).origin == node[j].view) ||
            node[j].view == NO_VIEW || node[j].phase != OPEN || node[j].ended)
    }
  }
  skip
}

/*
 * Promise 4. This member would now give any message of its own, up to that position, the outcome
 * `stable`, or `partial` with all but the witnesses missing.
 */
#define confirm(upTo, by) position = (upTo); witnesses = (by); checkOutcome()
inline checkOutcome() {
  for (j : 0 .. MEMBERS - 1) {
    if
    :: witnesses == EVERYONE -> check(stableIsSaved, node[j].delivered >= position)
    :: else -> check(partialIsSaved, !HAS(witnesses, j) || node[j].delivered >= position)
    fi
  }
  skip
}

/* What is checked. */

/* Spin reports an assertion by its text, so each goes through a variable that names it. */
hidden byte freshKey, onlyMembers, oneOrder, movedTogether, stableIsSaved, partialIsSaved;
hidden byte oneLeafEach, stoppedSending, heldOrRefused, confirmedLeave, neverRepeated, notReached;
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
            IS_EARLY(k) || node[j].view == NO_VIEW || node[j].phase != OPEN || node[j].ended)
    }
  }
  skip
}

/* V22, as the first view ends: whatever of ours is beyond the cut is sealed anew. */
inline checkResealing() {
  reach(CUT_BEYOND_THE_ANSWERS, IS_EARLY(COMING) && root[COMING] != me && next.floor < next.cut);
  check(neverRepeated,
        !(IS_EARLY(COMING) && (root[COMING] == SEQUENCER || WEAKEN == RESEALED_WITHOUT_THE_SEQUENCER)) ||
        node[SEQUENCER].held <= next.cut)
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

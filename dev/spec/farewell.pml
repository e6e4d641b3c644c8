/*
 * Promise 5: the confirmation of a leave (V10, V11). Without messages the members are alike, so
 * only the last one leaves, and there are no verdicts or crashes.
 */

#if FAREWELLS
byte lastView = NO_VIEW; /* the leaver's, once it has left */
byte unconfirmed;        /* the members of that view for whom it has no word yet */

#define CONFIRMED (lastView != NO_VIEW && unconfirmed == NOBODY)

inline beginFarewell() {
  lastView = my.view;
  unconfirmed = current.listed & OTHERS
}

/* Leaves in `set` whom this member speaks for: itself, and those who came with it from that view. */
inline vouch() {
  set = ONLY(me);
  for (k : 1 .. ATTEMPTS) {
    for (i : 0 .. MEMBERS - 1) {
      if
      :: part(k, me).installed && part(k, me).origin == lastView &&
         (!IS_EARLY(k) || WEAKEN == EARLY_ANSWER_AS_PROOF) &&
         (WEAKEN == LISTED_IN_A_LATER_VIEW -> HAS(current.listed, i)
            : HAS(terms(k).listed, i) && part(k, i).origin == lastView) ->
         set = set | ONLY(i)
      :: else
      fi
    }
  }
}

/* V11. The answer arrives at once, since a later confirmation only promises less. */
inline release() {
  d_step {
    my.told && HAS(terms(lastView).listed, me) && my.phase == OPEN && !my.ended &&
    (current.listed & leaver) == NOBODY ->
    vouch();
    reach(CONFIRMED_BY_ONE_FOR_BOTH, unconfirmed == set && set != ONLY(me));
    reach(MEMBER_LEFT_TO_ASK, (unconfirmed & current.listed & ~set) != NOBODY &&
                              part(my.view, me).origin == lastView);
    unconfirmed = unconfirmed & ~set
  }
}

/* As a member seals. */
#define checkFarewell() check(confirmedLeave, !CONFIRMED || my.view != lastView)
#else
#define beginFarewell() skip
#define checkFarewell() skip
#endif

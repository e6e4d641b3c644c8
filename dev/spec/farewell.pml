/*
 * Promise 5: the confirmation of a leave (V11, V17). Without messages the members are alike, so
 * only the last one leaves, and there are no verdicts or crashes. Nobody can speak for another, so
 * a liar can only keep a word from arriving, which any run may do.
 */

#if FAREWELLS
byte lastView = NO_VIEW; /* the leaver's, once it has left */
byte unconfirmed;        /* the members of that view for whom it has no word yet */
bool asksEveryone;       /* it has answered any but a V21 call since it installed that view */

#define CONFIRMED (lastView != NO_VIEW && unconfirmed == NOBODY)

#define ANSWERED_A_MERGE(a) (my.view == FIRST && HAS(early & ~forLoss, a) && part(a, me).answered)

inline beginFarewell() {
  lastView = my.view;
  unconfirmed = current.listed & OTHERS;
  asksEveryone = (my.phase != OPEN || ANSWERED_A_MERGE(1) || ANSWERED_A_MERGE(ATTEMPTS)) &&
                 WEAKEN != TAGS_AFTER_AN_ANSWER
}

/* Whether this member has installed a later view that lists the leaver, or may take a prepared one. */
#define MAY_TAKE_EARLY_VIEW (HAS(forLoss, my.prepared) || (my.phase != OPEN && HAS(forLoss, COMING)))
#define WITHHOLDS_TAG (my.view == lastView -> MAY_TAKE_EARLY_VIEW : (current.listed & leaver) != NOBODY)

/* V17. Like the answer below, it arrives at once, since a later confirmation only promises less. */
inline tag() {
  d_step {
    lastView != NO_VIEW && HAS(unconfirmed, me) &&
    (lastView == FIRST || part(lastView, me).installed) &&
    (my.view != lastView || my.phase != OPEN || my.ended ||
     (WEAKEN == EARLY_ANSWER_AS_PROOF && my.prepared != 0)) &&
    (!WITHHOLDS_TAG || WEAKEN == EARLY_ANSWER_AS_PROOF || WEAKEN == TAGS_AFTER_AN_EARLY_ANSWER) ->
    reach(MEMBER_LEFT_TO_ASK, asksEveryone);
    unconfirmed = (asksEveryone -> unconfirmed : unconfirmed & OTHERS);
    reach(CONFIRMED_BY_A_TAG, unconfirmed == NOBODY)
  }
}

/* V11. */
inline release() {
  d_step {
    my.told && HAS(terms(lastView).listed, me) && my.phase == OPEN && !my.ended &&
    (current.listed & leaver) == NOBODY ->
    unconfirmed = unconfirmed & OTHERS &
                  (WEAKEN == LISTED_IN_A_LATER_VIEW -> ~current.listed : EVERYONE)
  }
}

/* Whether this member's view lists the leaver, on an answer that it gave from its last view. */
#define IN_A_LATER_VIEW \
  (my.view != FIRST && (current.listed & leaver) != NOBODY && \
   part(my.view, MEMBERS - 1).origin == lastView && HAS(terms(lastView).listed, me))

/* As a member seals. */
#define checkFarewell() check(confirmedLeave, !CONFIRMED || !(my.view == lastView || IN_A_LATER_VIEW))
#else
#define beginFarewell() skip
#define checkFarewell() skip
#endif

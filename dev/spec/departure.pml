/*
 * Promise 5: leaves, verdicts and the sealing of messages (V14, O13). A run has one leave or one
 * verdict. The verdict is given in the first view, and the accused may well be alive.
 */

#if DEPARTURES
byte leaver;   /* a set, which is empty until someone leaves */
byte accuser;  /* likewise, the member that gave the verdict or was told of it */
byte accused;
byte marker;   /* the position that must be stable for the hold to end, or 0 once it has ended */
byte lastSeen; /* for the check alone: what the accused had delivered at the verdict */

#define HAS_LEFT HAS(leaver, me)
#define HOLDS    (HAS(accuser, me) && my.view == FIRST && marker != 0)

/* V10: at any step, and so also between its answer and the install. It never comes back. */
inline leave() {
  d_step {
    leaver == NOBODY && accuser == NOBODY && !crashed && (!FAREWELLS || me == MEMBERS - 1) ->
    leaver = ONLY(me);
    beginFarewell();
    stop()
  }
}

/* From the leaver or from another member, at any time afterwards. */
inline hearOfLeave() {
  d_step {
    leaver != NOBODY && !HAS_LEFT && !my.told ->
    my.told = true;
    my.ended = my.ended || (my.view != NO_VIEW && (current.listed & leaver) != NOBODY)
  }
}

/* V14, as a view is installed. */
inline endIfLeaverIsListed() {
  reach(VIEW_WITH_A_LEAVER, (current.listed & leaver) != NOBODY && current.departed && !my.told);
  my.ended = my.ended ||
             ((current.listed & leaver) != NOBODY &&
              ((current.departed && WEAKEN != LEAVER_IN_THE_TERMS_IGNORED) ||
               (my.told && WEAKEN != LEAVE_FORGOTTEN_AT_INSTALL)));
  my.told = my.told || current.departed
}

/* O13. The marker goes out now, so it cannot be numbered before the sequencer's next position. */
inline giveUp(m) {
  d_step {
    !FAREWELLS && leaver == NOBODY && accuser == NOBODY && my.view == FIRST ->
    accuser = ONLY(me);
    accused = m;
    lastSeen = node[m].delivered;
    marker = (WEAKEN == NO_HOLD_AFTER_VERDICT -> 0 : node[SEQUENCER].held + 1)
  }
}

/* Whoever finds a prefix stable may pass that down to the accuser. */
inline endHold() {
  d_step {
    marker != 0 && my.view == FIRST && node[SEQUENCER].view == FIRST ->
    sumUp(me);
    marker = (set == EVERYONE && (least >= marker || WEAKEN == HOLD_ENDED_BY_OLD_ACK) -> 0 : marker)
  }
}

/* It changes nothing, and is there for its checks. */
inline seal() {
  d_step {
    my.view != NO_VIEW && my.phase == OPEN && !my.ended && !HOLDS ->
    reach(SEALING_AFTER_A_WRONG_VERDICT, HAS(accuser, me) && my.view == FIRST);
    reach(SEALING_AFTER_A_LEAVE, my.told);
    checkFarewell();
    check(heldOrRefused, !my.told || (current.listed & leaver) == NOBODY);
    check(heldOrRefused,
          !HAS(accuser, me) || my.view != FIRST || node[accused].delivered > lastSeen)
  }
}
#else
#define HAS_LEFT false
#define endIfLeaverIsListed() skip
#endif

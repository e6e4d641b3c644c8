/*
 * Calls that are dismissed (V12). Every call here may have been made on a doubt: one that was not
 * is one that its root happens never to dismiss.
 */

/* No rule reads the answers to a dismissed call, so states that differ only in them are one. */
inline forgetAnswers() {
  for (i : 0 .. MEMBERS - 1) {
    if
    :: terms(my.attempt).dismissed && WEAKEN == 0 && SEEK != STABLE_AFTER_DISMISSAL ->
       forget(part(my.attempt, i));
       part(my.attempt, i).origin = 0
    :: else
    fi
  }
  skip
}

/* The view goes on, unless something else has ended it. A sequencer that answered stays stopped. */
inline carryOn() {
  my.attempt = 0;
  my.phase = OPEN;
  deliver();
  checkSilence()
}

/* A root that has not yet decided gives the attempt up for good. */
inline dismiss() {
  d_step {
    my.phase == CALLED && root[my.attempt] == me && !mine.dismissed ->
    mine.dismissed = true;
    forgetAnswers();
    if
    :: WEAKEN == DECIDED_AFTER_DISMISSAL
    :: else -> carryOn()
    fi
  }
}

/* Whether or not it has answered. The dismissal may have been on its way since before a split. */
inline takeDismissal() {
  d_step {
    my.attempt != 0 && root[my.attempt] != me &&
    (terms(my.attempt).dismissed || WEAKEN == CARRYING_ON_UNDISMISSED) ->
    carryOn()
  }
}

/* Early roll calls, which stop nobody until the root decides (V21, V22). */

#if EARLY
#define IS_CARRYING_ON (my.view == FIRST && my.phase == OPEN && !my.ended && !HAS_LEFT)

inline callEarly(isForLoss) {
  d_step {
    attempts < ATTEMPTS && IS_CARRYING_ON && (FAREWELLS || !isForLoss) ->
    attempts++;
    root[attempts] = me;
    early = early | ONLY(attempts);
    forLoss = forLoss | (isForLoss -> ONLY(attempts) : NOBODY);
    my.prepared = attempts
  }
}

/* It goes on sealing, numbering and delivering. */
inline answerEarly(a, children) {
  d_step {
    a <= attempts && IS_EARLY(a) && root[a] != me && !part(a, me).answered && IS_CARRYING_ON &&
    CAN_FOLD(a, children, LEFT) && CAN_FOLD(a, children, RIGHT) ->
    my.attempt = a;
    fold(children);
    my.attempt = 0;
    my.prepared = a
  }
}

inline stopForPrepared() {
  my.attempt = my.prepared;
  my.prepared = 0;
  my.phase = ANSWERED;
  my.stopped = (me == SEQUENCER)
}

/* A sequencer's cut must be all that it has numbered. */
inline decideEarly(children) {
  d_step {
    my.prepared && root[my.prepared] == me && IS_CARRYING_ON &&
    (my.delivered == my.held || WEAKEN == DECISION_BEFORE_DELIVERY) &&
    CAN_FOLD(my.prepared, children, LEFT) && CAN_FOLD(my.prepared, children, RIGHT) ->
    stopForPrepared();
    fold(children)
  }
}

inline takeEarlyInstall() {
  d_step {
    my.prepared && my.phase == OPEN && terms(my.prepared).answered &&
    HAS(terms(my.prepared).listed, me) &&
    (my.delivered <= terms(my.prepared).cut || WEAKEN == INSTALL_PAST_THE_CUT) ->
    stopForPrepared()
  }
}
#endif

/* The view change and its key (V1 to V9, K1 to K4, O6). */

/* V6: only for the attempt that we answered last, once its root has decided and listed us. */
#define HAS_INSTALL \
  (my.fetching || (my.phase == ANSWERED && next.answered && HAS(next.listed, me) && \
                   (root[my.attempt] == me || (next.listed & OTHERS & SIDE) != NOBODY)))

/*
 * V2: whatever attempt came before is abandoned, and delivery goes on until the answer.
 * V7: but if its install had come, the member may yet take that first.
 */
inline begin(a, deferring) {
  my.fetching = (deferring -> COMING : 0);
  my.attempt = a;
  my.phase = CALLED;
  my.prepared = 0;
  deliver()
}

/* V1: anyone may take itself for a root, at any time. */
inline callRoll() {
  d_step {
    attempts < ATTEMPTS && !HAS_LEFT ->
    attempts++;
    root[attempts] = me;
    begin(attempts, false)
  }
}

/*
 * A root never goes back to a call of its own. With FAREWELLS it may, and then stands for a fourth
 * member's slow roll call, which stays open while these three make a view.
 */
#define MAY_TAKE(a) (root[a] != me || FAREWELLS)

/* Attempts have no order: a late call displaces a newer one, unless it was answered before (V2). */
inline takeCall(a, deferring) {
  d_step {
    a <= attempts && a != my.attempt && !(IS_EARLY(a) && root[a] == me) && !HAS(forLoss, a) &&
    MAY_TAKE(a) && cutOff != ONLY(me) && !HAS_LEFT &&
    (!part(a, me).answered || WEAKEN == ANSWERED_TWICE) && (!deferring || HAS_INSTALL) ->
    begin(a, deferring)
  }
}

/* V7: the fetch has failed, so the later call is answered from the old view. */
inline giveUpFetch() {
  d_step { my.fetching -> my.fetching = 0 }
}

/* Any answer that nobody has taken may be for us, so the attempt's tree can have any shape. */
#define CAN_FOLD(a, children, m) \
  (!HAS(children, m) || (HEARS(m) && m != root[a] && part(a, m).listed != NOBODY))

#define child part(my.attempt, i)

/* K2, V4: the child's leaves go into our secret, and its names into our list. */
inline foldChild() {
  check(oneLeafEach, (mine.listed & child.listed) == NOBODY);
  mine.leaves = mine.leaves | child.leaves;
  mine.departed = mine.departed || child.departed;
  if
  :: WEAKEN == DROPPED_MEMBER && node[i].view == NO_VIEW
  :: else ->
     mine.listed = mine.listed | child.listed;
     if
     :: child.movers != NOBODY ->
        mine.floor = (mine.movers == NOBODY -> child.floor : MIN(mine.floor, child.floor));
        mine.cut = MAX(mine.cut, child.cut);
        mine.movers = mine.movers | child.movers
     :: else
     fi
  fi;
  forget(child)
}

/* K1. */
inline drawLeaf() {
  if
  :: WEAKEN == REUSED_LEAF ->
     my.leaf = (my.leaf == 0 -> my.attempt : my.leaf);
     mine.leaves = LEAF(my.leaf, me)
  :: else -> mine.leaves = LEAF(my.attempt, me)
  fi
}

/* Makes the answer, with these children folded in and the rest given up. The root's is the terms (V5). */
inline fold(children) {
  mine.answered = true;
  mine.origin = my.view;
  mine.listed = ONLY(me);
  mine.departed = my.told;
  drawLeaf();
  if
  :: my.view == FIRST ->
     mine.movers = ONLY(me); mine.floor = my.delivered; mine.cut = my.delivered
  :: else
  fi;
  for (i : 0 .. MEMBERS - 1) {
    if
    :: HAS(children, i) -> foldChild()
    :: else
    fi
  }
  if
  :: WEAKEN == HASHED_OLD_KEY && my.view != NO_VIEW -> mine.leaves = current.leaves
  :: else
  fi
}

/* V3. */
inline answer(children) {
  d_step {
    my.phase == CALLED && (!my.fetching || WEAKEN == ANSWER_WHILE_FETCHING) &&
    CAN_FOLD(my.attempt, children, LEFT) && CAN_FOLD(my.attempt, children, RIGHT) ->
    my.phase = ANSWERED;
    my.stopped = (me == SEQUENCER && my.view == FIRST);
    fold(children);
    checkSilence()
  }
}

/* What V2 forbids: going back to the first attempt after a call to the second. */
inline goBack() {
  d_step {
    WEAKEN == ABANDONED_INSTALL && my.attempt == 2 && my.view == FIRST && part(1, me).answered ->
    my.attempt = 1;
    my.phase = ANSWERED
  }
}

/* What V2 also forbids: sending in the old view again, when the install is long in coming. */
inline carryOn() {
  d_step {
    WEAKEN == CARRYING_ON && my.attempt != 0 ->
    my.attempt = 0;
    my.phase = OPEN;
    checkSilence()
  }
}

#define LACKS_MESSAGES (my.view == FIRST && my.held < next.cut)

/* V7. The holder may have installed the next view already. */
inline fetch(peer) {
  d_step {
    HAS_INSTALL && LACKS_MESSAGES &&
    HEARS(peer) && HAS(next.listed, peer) && node[peer].held > my.held ->
    copyNext(peer)
  }
}

/* O11: signed messages are delivered one by one, and with an install in hand up to its cut. */
inline catchUp() {
  d_step {
    SIGNED && my.view == FIRST && my.delivered < my.held &&
    (DELIVERING || (HAS_INSTALL && my.delivered < next.cut)) ->
    my.delivered++;
    checkOrder()
  }
}

/* O6, as the first view ends: up to the floor, the answers were acknowledgements. */
inline leaveFirstView() {
  reach(STABLE_AT_THE_CHANGE, next.movers == EVERYONE && next.floor > 0);
  reach(UNKNOWN_YET_DELIVERED, node[SEQUENCER].delivered > next.cut);
  confirm((WEAKEN == PARTIAL_FROM_THE_CUT -> next.cut : next.floor), next.movers)
}

/* O6, as the view after it ends: whoever comes with us from there had installed it. */
inline leaveLaterView() {
  set = NOBODY;
  for (i : 0 .. MEMBERS - 1) {
    set = set | (HAS(next.listed & current.movers, i) && part(COMING, i).origin == my.view) << i
  }
  reach(DEFERRED_ANSWER, my.ended && current.floor < current.cut);
  reach(MERGE, next.listed == EVERYONE && current.listed != EVERYONE);
  confirm(current.cut, set)
}

/* V9. */
inline install() {
  d_step {
    HAS_INSTALL && (!LACKS_MESSAGES || WEAKEN == SKIPPED_FLUSH) ->
    checkKey();
    if
    :: my.view == FIRST ->
       my.delivered = MAX(my.delivered, MIN(my.held, next.cut));
       checkOrder();
       checkTransition();
       checkResealing();
       leaveFirstView()
    :: my.view == NO_VIEW ->
       checkTransition();
       reach(RETURN_AFTER_CRASH, next.listed == EVERYONE)
    :: else ->
       checkTransition();
       leaveLaterView()
    fi;
    reach(TWO_SIDES, node[LEFT].view == 1 && my.attempt == 2 &&
                     terms(1).listed == (EVERYONE & ~terms(2).listed));
    part(COMING, me).installed = true;
    my.view = COMING;
    if
    :: my.fetching && my.attempt != 0 -> my.ended = true
    :: else -> my.attempt = 0; my.phase = OPEN; my.ended = false
    fi;
    endIfLeaverIsListed();
    my.fetching = 0;
    my.stopped = false;
    forgetReports();
    reach(EARLY_REPORT, node[LEFT].parent == me && node[LEFT].covered != NOBODY)
  }
}

/* The view change and its key (V1 to V9, K1 to K4, O6). */

/* V2: whatever attempt came before is abandoned, and delivery goes on until the answer. */
inline begin(a) {
  my.attempt = a;
  my.phase = CALLED;
  deliver()
}

/* V1: anyone may take itself for a root, at any time. */
inline callRoll() {
  d_step {
    attempts < ATTEMPTS ->
    attempts++;
    root[attempts] = me;
    begin(attempts)
  }
}

/* Attempts have no order: a late call displaces a newer one. */
inline takeCall(a) {
  d_step {
    a <= attempts && a != my.attempt && root[a] != me && cutOff != ONLY(me) &&
    !part(a, me).answered ->
    begin(a)
  }
}

/* Any answer that nobody has taken may be for us, so the attempt's tree can have any shape. */
#define CAN_FOLD(children, m) \
  (!HAS(children, m) || (HEARS(m) && m != root[my.attempt] && part(my.attempt, m).listed != NOBODY))

#define child part(my.attempt, i)

/* K2, V4: the child's leaves go into our secret, and its names into our list. */
inline foldChild() {
  mine.leaves = mine.leaves | child.leaves;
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
  child.listed = NOBODY; child.leaves = 0; child.movers = NOBODY; child.floor = 0; child.cut = 0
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

/* V3, with these children folded in and the rest given up. The root's answer is the terms (V5). */
inline answer(children) {
  d_step {
    my.phase == CALLED && CAN_FOLD(children, LEFT) && CAN_FOLD(children, RIGHT) ->
    my.phase = ANSWERED;
    my.stopped = (me == SEQUENCER && my.view == FIRST);
    mine.answered = true;
    mine.origin = my.view;
    mine.listed = ONLY(me);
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
}

/* V6: only for the attempt that we answered last, once its root has decided and listed us. */
#define HAS_INSTALL \
  (my.phase == ANSWERED && next.answered && HAS(next.listed, me) && \
   (root[my.attempt] == me || (next.listed & OTHERS & SIDE) != NOBODY))

/* What V2 forbids: going back to the first attempt after a call to the second. */
inline goBack() {
  d_step {
    WEAKEN == ABANDONED_INSTALL && my.attempt == 2 && my.view == FIRST && part(1, me).answered ->
    my.attempt = 1;
    my.phase = ANSWERED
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
    set = set | (HAS(next.listed & current.movers, i) && part(my.attempt, i).origin == my.view) << i
  }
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
    mine.installed = true;
    my.view = my.attempt;
    my.attempt = 0;
    my.phase = OPEN;
    my.stopped = false;
    forgetReports()
  }
}

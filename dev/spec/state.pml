/* What each member holds, what is on the wire, and what the network may do. */

#ifndef MESSAGES
#define MESSAGES 2
#endif
#ifndef ATTEMPTS
#define ATTEMPTS 2
#endif
#ifndef SPLITS
#define SPLITS true
#endif
#ifndef REPORTS
#define REPORTS true
#endif

#ifndef SIGNED
#define SIGNED false
#endif
#ifndef EARLY
#define EARLY 0
#endif
#ifndef FAREWELLS
#define FAREWELLS 0
#endif
#ifndef DEPARTURES
#define DEPARTURES FAREWELLS
#endif

#define MEMBERS   3
#define SEQUENCER 0

/* The other two, as seen by the member `me`. */
#define LEFT  ((me + 1) % MEMBERS)
#define RIGHT ((me + 2) % MEMBERS)

/* Sets of members. */
#define NOBODY      0
#define EVERYONE    7
#define ONLY(m)     (1 << (m))
#define OTHERS      (EVERYONE & ~ONLY(me))
#define HAS(set, m) (((set) >> (m)) & 1)
#define WITHIN(a, b) (((a) & ~(b)) == 0)

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A view is named by the attempt that made it. All begin in the first, where the messages are. */
#define FIRST   0
#define NO_VIEW 3

/* A key is the set of the leaves in its tree. Whoever drew one of them can compute it. */
#define LEAF(a, m)  (1 << (MEMBERS * (a) + (m)))
#define OWNERS(key) (((key) | (key) >> MEMBERS | (key) >> 2 * MEMBERS) & EVERYONE)

#define OPEN     0
#define CALLED   1
#define ANSWERED 2

typedef Node {
  unsigned view      : 2;
  unsigned phase     : 2;
  unsigned attempt   : 2;
  unsigned fetching  : 2;  /* an earlier attempt, whose install had come before the latest call */
  unsigned prepared  : 2;  /* the early attempt that it has answered or called */
  unsigned ended     : 1;  /* it may not send in its view, whatever its phase */
  unsigned leaf      : 2;  /* under REUSED_LEAF, the attempt whose leaf it has kept */
  unsigned held      : 2;  /* positions of the first view in its log */
  unsigned delivered : 2;  /* of those; kept through a crash, for the checks alone */
  unsigned usurped   : 3;  /* positions at which it holds what the sequencer did not number */
  unsigned stopped   : 1;  /* it has answered, and so numbers no more */
  unsigned told      : 1;  /* it knows of the leave */

  /* Its last report, as its parent holds it. */
  unsigned parent       : 2;
  unsigned covered      : 3;
  unsigned acknowledged : 2;

  /* An acknowledgement on its way to that parent, or 0, and whether a later report is there first. */
  unsigned late      : 2;
  unsigned overtaken : 1
}

/* One member's frames in one attempt. Once sent they stay, and can arrive at any later step. */
typedef Part {
  unsigned answered  : 1;
  unsigned origin    : 2;  /* the view that it answered from */
  unsigned listed    : 3;  /* its subtree, until a parent folds it in */
  unsigned leaves    : 9;
  unsigned movers    : 3;  /* those of its subtree who come from the first view, */
  unsigned floor     : 2;  /* the least that they delivered there, */
  unsigned cut       : 2;  /* and the most */
  unsigned departed  : 1;  /* someone in its subtree knew of the leave when it answered */
  unsigned installed : 1
}

Node node[MEMBERS];
Part parts[(ATTEMPTS + 1) * MEMBERS];
byte root[ATTEMPTS + 1];
byte attempts;
byte early; /* the set of attempts that are early ones */
byte forLoss; /* of those, V21's. Only FAREWELLS tells them from V23's, which allow more. */
byte cutOff;
bit crashed;

#define my         node[me]
#define part(a, m) parts[MEMBERS * (a) + (m)]
#define terms(a)   part(a, root[a])
#define mine       part(my.attempt, me)
#define current    terms(my.view)
#define COMING     (my.fetching -> my.fetching : my.attempt)
#define next       terms(COMING)

#define IS_EARLY(a) HAS(early, a)

#define SIDE       (HAS(cutOff, me) -> cutOff : EVERYONE & ~cutOff)
#define HEARS(m)   HAS(SIDE, m)

/* Scratch. A loop may not end a d_step, hence the `skip` after some. */
hidden byte i, set, least

inline forget(answer) {
  answer.listed = NOBODY; answer.leaves = 0; answer.movers = NOBODY; answer.floor = 0; answer.cut = 0;
  answer.departed = false
}

/* A report counts only in the view that it was made in. */
#define COUNTS(child, m) (node[child].view == node[m].view || WEAKEN == REPORT_OF_ANOTHER_VIEW)

/* Either end has moved on, so the parent no longer speaks for the child, unless it has caught up. */
inline forgetReports() {
  for (i : 0 .. MEMBERS - 1) {
    if
    :: i == me || (node[i].parent == me && !COUNTS(i, me)) ->
       node[i].parent = 0; node[i].covered = NOBODY; node[i].acknowledged = 0;
       node[i].late = 0; node[i].overtaken = false
    :: else
    fi
  }
  skip
}

/* Cuts this member off from the other two, or heals that cut; as often as it likes. */
inline split() {
  d_step { SPLITS && WITHIN(cutOff, ONLY(me)) -> cutOff = cutOff ^ ONLY(me) }
}

inline stop() {
  crashed = true;
  my.view = NO_VIEW; my.phase = OPEN; my.attempt = 0; my.held = 0; my.stopped = false;
  my.fetching = 0; my.ended = false; my.prepared = 0;
  forgetReports()
}

/* It may stay down, or answer a call as a new member. What it had sent may still arrive. */
inline crash() {
  d_step { !crashed && !FAREWELLS -> stop() }
}

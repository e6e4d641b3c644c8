/*
 * Receipts (docs/protocol/receipts.md), for three honest members whose root and relays all lie.
 * The liars choose what each member delivers, the terms of the second view, and which receipts
 * reach the sender. So routes need no model: every route is one of their choices.
 */

#define TAG_OF_THE_POSITION     1
#define TAG_OF_ANY_VIEW         2
#define DUPLICATES_CANCEL       3
#define TERMS_WITHOUT_HISTORY   4
#define TAG_BEFORE_OBJECTING    5
#define OBJECTION_ENDS_WITH_VIEW 6
#define OBJECTOR_IS_A_WITNESS   7
#define OBJECTION_MADE_ONCE     8

#define STABLE                  1
#define PARTIAL_IN_THE_NEXT_VIEW 2
#define STABLE_AFTER_AN_OBJECTION 3

#ifndef WEAKEN
#define WEAKEN 0
#endif
#ifndef SEEK
#define SEEK 0
#endif

#define SENDER 0
#define VICTIM 1
#define OTHER  2
#define LENGTH 2

/* The entries of an order. A forgery bears the victim's name. */
#define MESSAGE 1
#define FORGERY 2
#define OBJECTION_BY(m) (2 + (m))

typedef Order {
  byte entry[LENGTH + 1];
  bit tagged[LENGTH + 1];
  byte length
}
typedef Member {
  Order of_view[2];
  bit view;
  bit objects;
  /* Whether it has an objection that the others are not proved to have heard. */
  bit disputes
}
Member member[3];

#define AT(m, v) member[m].of_view[v]
#define NOW(m) AT(m, member[m].view)
#define SAME(m, w, v, k) \
  ((k < 1 || AT(m, w).entry[1] == AT(SENDER, v).entry[1]) && \
   (k < 2 || AT(m, w).entry[2] == AT(SENDER, v).entry[2]))
#define SENDER_SAW(kind, v, k) \
  ((k >= 1 && AT(SENDER, v).entry[1] == kind) || (k >= 2 && AT(SENDER, v).entry[2] == kind))
#define FIRST_HISTORY(m) (5 * AT(m, 0).entry[1] + AT(m, 0).entry[2])

/* A1, A2: a tag is of one history in one view, and only its member can make it. */
#define TAG_EXISTS(m, v, k) \
  ((AT(m, v).tagged[k] && (SAME(m, v, v, k) || WEAKEN == TAG_OF_THE_POSITION)) || \
   (WEAKEN == TAG_OF_ANY_VIEW && AT(m, 1 - v).tagged[k] && SAME(m, 1 - v, v, k)) || \
   WEAKEN == DUPLICATES_CANCEL)

bool confirmedIsDelivered = true, witnessesDeliveredTheSame = true, forgeryIsExposed = true;
bool notReached = true;
#define check(name, holds) name = (holds); assert(name)

inline deliver(m, kind) {
  NOW(m).length++;
  NOW(m).entry[NOW(m).length] = kind;
  if
  :: m == VICTIM && kind == FORGERY -> member[m].objects = 1; member[m].disputes = 1
  :: m != SENDER && kind == OBJECTION_BY(m) -> member[m].objects = 0
  :: else
  fi;
  /* A7 */
  NOW(m).tagged[NOW(m).length] =
    kind == MESSAGE && (!member[m].objects || WEAKEN == TAG_BEFORE_OBJECTING)
}

/* The history that the terms give for the first view. The key binds it, so it is one for all. */
byte terms = 255;

/* A5: the second view begins with the sender's marker, here at position 0. */
inline install(m) {
  member[m].objects =
    ((WEAKEN == OBJECTION_MADE_ONCE -> member[m].objects : member[m].disputes) &&
     WEAKEN != OBJECTION_ENDS_WITH_VIEW) ||
    (FIRST_HISTORY(m) != terms && WEAKEN != TERMS_WITHOUT_HISTORY);
  member[m].disputes = member[m].objects;
  member[m].view = 1;
  NOW(m).entry[0] = MESSAGE;
  NOW(m).tagged[0] = !member[m].objects || WEAKEN == TAG_BEFORE_OBJECTING
}

/* The sender has checked a sum that names m, for its entry at position k of view v. */
inline confirm(m, v, k) {
  check(confirmedIsDelivered, AT(m, v).entry[k] == MESSAGE);
  check(witnessesDeliveredTheSame,
    v == 0 || member[SENDER].objects || FIRST_HISTORY(m) == FIRST_HISTORY(SENDER) ||
    (SENDER_SAW(OBJECTION_BY(m), 1, k) && WEAKEN != OBJECTOR_IS_A_WITNESS));
  check(forgeryIsExposed,
    m != VICTIM || member[SENDER].objects || SENDER_SAW(OBJECTION_BY(m), v, k) ||
    (!SENDER_SAW(FORGERY, v, k) &&
     (v == 0 || !SENDER_SAW(FORGERY, 0, LENGTH) || SENDER_SAW(OBJECTION_BY(m), 0, LENGTH))));
  check(notReached,
    !(SEEK == STABLE && v == 0) &&
    !(SEEK == PARTIAL_IN_THE_NEXT_VIEW && v == 1 && k == 0 && SENDER_SAW(MESSAGE, 0, LENGTH) &&
      !member[SENDER].objects) &&
    !(SEEK == STABLE_AFTER_AN_OBJECTION && m == VICTIM && SENDER_SAW(FORGERY, 0, LENGTH) && v == 1))
}

/*
 * A third view, whose terms give m's own history of the second. Unless m objects again there, it
 * tags the sender's marker at once, which would settle the sends of the first view too (A5).
 */
inline confirmInAThirdView(m) {
  check(witnessesDeliveredTheSame,
    (WEAKEN == OBJECTION_MADE_ONCE -> member[m].objects : member[m].disputes) ||
    member[SENDER].objects || FIRST_HISTORY(m) == FIRST_HISTORY(SENDER) ||
    SENDER_SAW(OBJECTION_BY(m), 1, LENGTH))
}

#define DELIVERS(m, kind) d_step { NOW(m).length < LENGTH -> deliver(m, kind) }
#define STEPS(m) \
  :: DELIVERS(m, MESSAGE) \
  :: DELIVERS(m, FORGERY) \
  :: DELIVERS(m, OBJECTION_BY(VICTIM)) \
  :: DELIVERS(m, OBJECTION_BY(OTHER)) \
  :: d_step { terms == 255 -> terms = FIRST_HISTORY(m) } \
  :: d_step { terms != 255 && member[m].view == 0 -> install(m) }
#define CONFIRMS(m, v, k) \
  :: d_step { AT(SENDER, v).entry[k] == MESSAGE && TAG_EXISTS(m, v, k) -> confirm(m, v, k) }
#define RECEIPTS(m) \
  :: d_step { member[SENDER].view == 1 && member[m].view == 1 -> confirmInAThirdView(m) } \
  CONFIRMS(m, 0, 1) CONFIRMS(m, 0, 2) CONFIRMS(m, 1, 0) CONFIRMS(m, 1, 1) CONFIRMS(m, 1, 2)

/* Each check concerns the sender and one other member, so a run needs only those two. */
active proctype liars() {
  if
  :: skip; endWithVictim: do STEPS(SENDER) STEPS(VICTIM) RECEIPTS(VICTIM) od
  :: skip; endWithOther: do STEPS(SENDER) STEPS(OTHER) RECEIPTS(OTHER) od
  fi
}

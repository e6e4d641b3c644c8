/* The ways in which the tests make sure that the checks can fail. */

/* -DWEAKEN=... breaks one rule. */
#define STABLE_OVER_SURVIVORS   1
#define ACK_WITHOUT_COVERAGE    2
#define PARTIAL_FROM_THE_CUT    3
#define SKIPPED_FLUSH           4
#define DELIVERY_AFTER_ANSWER   5
#define ABANDONED_INSTALL       6
#define SECOND_SEQUENCER        7
#define DROPPED_MEMBER          8
#define REUSED_LEAF             9
#define HASHED_OLD_KEY          10
#define DECIDED_AFTER_DISMISSAL 11
#define CARRYING_ON_UNDISMISSED 12
#define DISMISSAL_UNDOES_TWO    13
#define ANSWER_WHILE_FETCHING   14
#define REPORT_OF_ANOTHER_VIEW  15
#define ANSWERED_TWICE          16
#define LEAVER_IN_THE_TERMS_IGNORED 17
#define LEAVE_FORGOTTEN_AT_INSTALL  18
#define NO_HOLD_AFTER_VERDICT       19
#define HOLD_ENDED_BY_OLD_ACK       20
#ifndef WEAKEN
#define WEAKEN                  0
#endif

/* -DSEEK=... fails on reaching a situation, which shows that the model does reach it. */
#define STABLE_IN_THE_VIEW      1
#define STABLE_AT_THE_CHANGE    2
#define PARTIAL_AFTER_FETCH     3
#define UNKNOWN_YET_DELIVERED   4
#define TWO_SIDES               5
#define MERGE                   6
#define RETURN_AFTER_CRASH      7
#define STABLE_AFTER_DISMISSAL  8
#define VIEW_AFTER_DISMISSAL    9
#define DEFERRED_ANSWER         10
#define EARLY_REPORT            11
#define VIEW_WITH_A_LEAVER            12
#define SEALING_AFTER_A_LEAVE         13
#define SEALING_AFTER_A_WRONG_VERDICT 14
#ifndef SEEK
#define SEEK                    0
#endif

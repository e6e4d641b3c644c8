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
#define CARRYING_ON             11
#define ACK_FOR_A_LATER_REPORT  12
#define ANSWER_WHILE_FETCHING   13
#define REPORT_OF_ANOTHER_VIEW  14
#define ANSWERED_TWICE          15
#define LEAVER_IN_THE_TERMS_IGNORED 16
#define LEAVE_FORGOTTEN_AT_INSTALL  17
#define NO_HOLD_AFTER_VERDICT       18
#define HOLD_ENDED_BY_OLD_ACK       19
#define LISTED_IN_A_LATER_VIEW      20
#define INSTALL_PAST_THE_CUT           21
#define DECISION_BEFORE_DELIVERY       22
#define RESEALED_WITHOUT_THE_SEQUENCER 23
#define EARLY_ANSWER_AS_PROOF          24
#define TAGS_AFTER_AN_ANSWER           25
#define TAGS_AFTER_AN_EARLY_ANSWER     26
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
#define OVERTAKEN_ACK           8
#define MESSAGE_FROM_AN_ENDED_VIEW 9
#define DEFERRED_ANSWER         10
#define EARLY_REPORT            11
#define VIEW_WITH_A_LEAVER            12
#define SEALING_AFTER_A_LEAVE         13
#define SEALING_AFTER_A_WRONG_VERDICT 14
#define CONFIRMED_BY_A_TAG            15
#define MEMBER_LEFT_TO_ASK            16
#define CUT_BEYOND_THE_ANSWERS        17
#ifndef SEEK
#define SEEK                    0
#endif

/*
 * The view change and stability of docs/protocol/, for three members. See README.md.
 *
 * Every step is one member's reaction to one frame or one timeout. Nothing forces a step, so a
 * frame may be late or lost, and any child may be given up though it is alive.
 */

#include "weakenings.pml"
#include "state.pml"
#include "promises.pml"
#include "order.pml"
#include "farewell.pml"
#include "departure.pml"
#include "rollcall.pml"
#include "early.pml"

proctype Member(byte me) {
end:
  do
  :: number()
  :: receive(LEFT)  :: receive(RIGHT)
  :: report(LEFT)   :: report(RIGHT)
  :: acknowledge()  :: takeAck()
  :: conclude()

  :: callRoll()
  :: takeCall(1, false) :: takeCall(1, true) :: takeCall(2, false) :: takeCall(2, true)
  :: answer(NOBODY) :: answer(ONLY(LEFT)) :: answer(ONLY(RIGHT)) :: answer(OTHERS)
  :: fetch(LEFT)    :: fetch(RIGHT)
  :: giveUpFetch()
  :: catchUp()
  :: install()
  :: goBack()
  :: carryOn()

#if EARLY
  :: callEarly(false) :: callEarly(true)
  :: answerEarly(1, NOBODY) :: answerEarly(1, ONLY(LEFT)) :: answerEarly(1, ONLY(RIGHT))
  :: answerEarly(2, NOBODY) :: answerEarly(2, ONLY(LEFT)) :: answerEarly(2, ONLY(RIGHT))
  :: decideEarly(NOBODY) :: decideEarly(ONLY(LEFT)) :: decideEarly(ONLY(RIGHT)) :: decideEarly(OTHERS)
  :: takeEarlyInstall()
#endif
#if DEPARTURES
  :: leave()        :: hearOfLeave()
  :: giveUp(LEFT)   :: giveUp(RIGHT)
  :: endHold()
  :: seal()
#endif
#if FAREWELLS
  :: tag()          :: release()
#endif

  :: split()
  :: crash()
  od
}

init {
  atomic {
    part(FIRST, SEQUENCER).listed = EVERYONE;
    part(FIRST, SEQUENCER).leaves = EVERYONE;
    run Member(0); run Member(1); run Member(2)
  }
}

# B1630: a fade on a thin, lossy uplink now and then ends the view

**Open.** `NarrowUplinkTest.noFadeEndsAView` plays sixty fades of 0.5 s on congested uplinks with 3% loss. It is costly, so it ran under two draws only, and both passed.
Two more bytes in each member's listing redrew its luck, and one draw failed. Under 40 draws it then failed 16 times without that change, and 16 times with it. So about one fade in a hundred costs a view.

The cause has not been traced.

# B81: wills were thrown away while the node was away, and when the bridge was stopped

**How it showed.** A gauge with the retained will `offline` lost its connection while the node was down, or its bridge got SIGTERM. A
dashboard at another bridge read `online` for good.

**Cause.** A publication that fails is left to its client to send again, and a will has none. The bridge did nothing at SIGTERM.

**Fix.** A retained will is kept as this bridge's value, dated when it fell due, and reaches the others in the next comparison; so it cannot
undo what its client has since published elsewhere. Any other is sent again at the next connection or view, unless its client is back.
SIGTERM publishes the wills, and may now take 5 s. A bridge that is killed still loses them, as any broker without storage does.

**Test.** Three tests in `WireTest`, from `aWillThatFallsDueWhileTheNodeIsAwayGoesOutWhenItIsBack` on;
`MosquittoIT.aBridgeThatIsStoppedPublishesItsClientsWills`. In both first cases the dashboard now hears `offline`.

**Found by.** A tester.

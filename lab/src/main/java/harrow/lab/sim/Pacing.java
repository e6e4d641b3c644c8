package harrow.lab.sim;

import harrow.protocol.api.Address;

/** How the cycles of one run of a node's process take simulated time. */
sealed interface Pacing permits InstantPacing, PaidPacing {
  /** Where a cycle's results go, once they are ready. */
  interface Exit {
    void send(Address to, byte[] datagram, int length);

    void flushClient();
  }

  /** Gives the process its turn, and returns when it wants the next if no input comes. */
  long run(Life life, long nowUs);

  void transmit(Address to, byte[] datagram, int length);

  /** The process has ended, and sends nothing more. */
  default void kill() {}

  /** The cycle under way has delivered a message. */
  default void delivered() {}

  /** How long the cycle under way has taken so far. */
  default long elapsedUs() {
    return 0;
  }

  /** No input wakes the process before this time. */
  default long deafUntilUs() {
    return 0;
  }
}

package harrow.lab.sim;

import harrow.protocol.api.Address;

/** Simulated nodes listen at 10.0.0.1 and upwards, in the order of the plan. */
public final class Addresses {
  private static final int FIRST_IP = (10 << 24) + 1;
  private static final int PORT = 7400;

  private Addresses() {}

  public static Address of(int node) {
    return Address.v4(FIRST_IP + node, PORT);
  }

  /** Negative, or beyond the plan's nodes, if nobody listens there. */
  public static int node(Address address) {
    return address.isV4() && address.port() == PORT ? (int) address.low() - FIRST_IP : -1;
  }
}

package harrow.lab.sim;

import harrow.lab.network.Placement;
import harrow.protocol.api.Address;
import harrow.protocol.api.LocalNetwork;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** What addresses the simulated nodes have, and whom a datagram to an address reaches. */
interface Addressing {
  /** Each node is bound to one address for good, and all can reach it. */
  Addressing FIXED =
      new Addressing() {
        @Override
        public Address firstAddress(int node) {
          return Addresses.of(node);
        }

        @Override
        public void route(long nowUs, int from, Address to, ObjIntConsumer<Address> receivers) {
          receivers.accept(Addresses.of(from), Addresses.node(to));
        }
      };

  /** The address that its peers are told. */
  Address firstAddress(int node);

  /** Gives the source address that each receiver sees, and its number, which may be nobody's. */
  void route(long nowUs, int from, Address to, ObjIntConsumer<Address> receivers);

  default Address listen(int node) {
    return firstAddress(node);
  }

  default List<LocalNetwork> localNetworks(int node) {
    return List.of();
  }

  default void follow(Placement placement) {}
}

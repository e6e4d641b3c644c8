package harrow.protocol.api;

/** One of this machine's IPv4 addresses, with the node's port, and the subnet that it is on. */
public record LocalNetwork(Address address, int prefixBits) {
  public boolean contains(Address other) {
    return other.isV4() && (other.low() | hostMask()) == (address.low() | hostMask());
  }

  public Address broadcast() {
    return new Address(address.high(), address.low() | hostMask(), address.port());
  }

  private long hostMask() {
    return (1L << (Integer.SIZE - prefixBits)) - 1;
  }
}

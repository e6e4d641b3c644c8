package harrow.lab.real;

/** Where a node listens: an IPv4 address and a UDP port. */
public record Endpoint(int ip, int port) {
  public String host() {
    return (ip >>> 24) + "." + (ip >> 16 & 255) + "." + (ip >> 8 & 255) + "." + (ip & 255);
  }

  @Override
  public String toString() {
    return host() + ":" + port;
  }
}

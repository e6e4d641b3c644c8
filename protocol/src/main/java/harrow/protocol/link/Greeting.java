package harrow.protocol.link;

import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * What a node says of itself in every handshake.
 *
 * @param label its site's, or nothing
 * @param wantsFleetKey whether it has grants and no pass (S18)
 */
record Greeting(String label, boolean relay, boolean wantsFleetKey, boolean metered) {
  /** Stands in until a handshake. */
  static final Greeting NONE = new Greeting("", false, false, false);

  private static final int RELAY = 1;
  private static final int WANTS_FLEET_KEY = 2;
  private static final int METERED = 4;

  static Greeting of(Station station) {
    boolean granted = !station.identity.credential().grants().isEmpty();
    return new Greeting(
        station.label(),
        station.isRelay,
        granted && station.identity.pass().isEmpty(),
        station.isMetered);
  }

  /** D11: what a peer without grants is told. */
  Greeting withoutLabel() {
    return new Greeting("", relay, wantsFleetKey, metered);
  }

  byte[] encode() {
    Writer out = new Writer(32).text(label);
    int flags =
        (relay ? RELAY : 0) | (wantsFleetKey ? WANTS_FLEET_KEY : 0) | (metered ? METERED : 0);
    return (flags != 0 ? out.u8(flags) : out).toBytes();
  }

  /** Throws {@code MalformedException}. */
  static Greeting decode(byte[] bytes) {
    Reader in = new Reader(bytes);
    String label = in.text();
    int flags = in.remaining() > 0 ? in.u8() : 0;
    return new Greeting(
        label, (flags & RELAY) != 0, (flags & WANTS_FLEET_KEY) != 0, (flags & METERED) != 0);
  }
}

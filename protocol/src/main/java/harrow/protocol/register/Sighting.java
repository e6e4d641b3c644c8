package harrow.protocol.register;

import harrow.protocol.roster.Member;
import harrow.protocol.station.CredentialName;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * A note that some view listed a device with that serial number. It stands in for the registration
 * until that arrives (G6), and is passed on while the device is missing (G13).
 */
record Sighting(CredentialName credential, int serial, byte[] encoded) {
  static Sighting of(CredentialName credential, int serial) {
    Writer out = new Writer(32);
    credential.write(out);
    return new Sighting(credential, serial, out.number(serial).toBytes());
  }

  static Sighting parse(byte[] encoded) {
    Reader in = new Reader(encoded);
    return new Sighting(CredentialName.read(in), in.upTo(Member.MAX_SERIAL), encoded);
  }

  boolean isJoin() {
    return Registration.isJoin(serial);
  }

  boolean isLaterThan(Sighting other) {
    int generation = other.credential.generation();
    return generation == credential.generation()
        ? serial > other.serial
        : credential.generation() > generation;
  }

  boolean isCoveredBy(Registration signed) {
    int generation = signed.credential().generation();
    return generation == credential.generation()
        ? signed.rank() >= serial
        : generation > credential.generation();
  }
}

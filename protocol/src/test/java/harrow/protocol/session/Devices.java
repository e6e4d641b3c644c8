package harrow.protocol.session;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import java.util.List;

/** Enrols test devices under one authority, each at an address of its own. */
final class Devices {
  private final Entropy entropy;
  final CertificateAuthority authority;
  private int nextIp;

  Devices(int seed) {
    entropy = Entropy.seeded(seed);
    authority = CertificateAuthority.create(entropy);
    nextIp = 10 << 24 | seed << 16;
  }

  Device enrol(String name, String... grants) {
    return new Device(
        EarlierAuthority.issue(authority, name, List.of(grants), entropy),
        ++nextIp,
        entropy.nextLong());
  }

  Device restart(Device device) {
    return new Device(device.identity, (int) device.address.low(), entropy.nextLong());
  }
}

package harrow.protocol.session;

import com.sun.management.OperatingSystemMXBean;
import harrow.crypto.Aead;
import harrow.crypto.Entropy;
import harrow.crypto.Secret;
import harrow.crypto.Suites;
import harrow.protocol.api.Address;
import java.lang.management.ManagementFactory;
import java.util.function.IntConsumer;

/**
 * Prints what cryptography costs a fresh JVM, for journal/native-crypto.md. The first calls matter
 * most, and so does the compiler's own time, so this reads the process's CPU clock and not JMH's.
 */
final class CostReport {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private CostReport() {}

  public static void main(String[] args) {
    Runnable firstUse =
        () -> {
          Devices devices = new Devices(1);
          devices.enrol("ann").connect(0, devices.enrol("bob"));
        };
    report("start-up and one handshake", 1, _ -> firstUse.run());
    System.out.println(Suites.active());

    Secret secret = Secret.random(Entropy.seeded(1));
    byte[] point = secret.blind();
    report("x25519 first", 1_000, _ -> secret.agree(point));
    report("x25519 later", 20_000, _ -> secret.agree(point));

    Devices devices = new Devices(1);
    Device ann = devices.enrol("ann");
    Device bob = devices.enrol("bob");
    report("both ends of a handshake first", 300, i -> ann.connect(i * 10_000L, bob));
    report("both ends of a handshake later", 3_000, i -> ann.connect((300 + i) * 10_000L, bob));

    Aead aead = new Aead(secret);
    byte[] in = new byte[1400];
    byte[] out = new byte[in.length + Aead.TAG_BYTES];
    report("seal 200 B first", 10_000, i -> aead.seal(0, i, in, 0, 7, in, 0, 200, out, 0));
    report("seal 200 B later", 1_000_000, i -> aead.seal(1, i, in, 0, 7, in, 0, 200, out, 0));
    report("seal 1400 B later", 100_000, i -> aead.seal(2, i, in, 0, 7, in, 0, 1400, out, 0));
    report("derive", 200_000, _ -> secret.derive("label", point, point));

    byte[] initiation = ann.dial(0, bob);
    report(
        "forged initiation",
        500_000,
        i -> bob.hear(40_000_000 + i * 20L, Address.v4(i, 7400), initiation).outbox.clear());
  }

  private static void report(String what, int times, IntConsumer action) {
    long startNs = SYSTEM.getProcessCpuTime();
    for (int i = 0; i < times; i++) {
      action.accept(i);
    }
    double eachUs = (SYSTEM.getProcessCpuTime() - startNs) / 1e3 / times;
    System.out.printf("%-32s %9d x %10.1f us%n", what, times, eachUs);
  }
}

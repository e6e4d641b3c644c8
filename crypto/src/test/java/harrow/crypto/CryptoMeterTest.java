package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CryptoMeter.Operation;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CryptoMeterTest {
  private final Entropy entropy = Entropy.seeded(1);
  private final Secret ana = Secret.random(entropy);
  private final Secret bo = Secret.random(entropy);

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void aCacheOfAnySizeChangesNoResultAndHidesNoOperation(int entries) {
    byte[] anas = ana.blind();
    byte[] bos = bo.blind();
    byte[] shared = ana.agree(bos).orElseThrow().bytes();
    SigningKey key = new SigningKey(ana);
    byte[] stranger = new SigningKey(bo).publicKey();
    CryptoMeter meter = new CryptoMeter(new CurveCache(entries));
    for (int i = 0; i < 2; i++) {
      meter.run(() -> {
        assertThat(ana.blind()).isEqualTo(anas);
        assertThat(ana.agree(bos).orElseThrow().bytes()).isEqualTo(shared);
        assertThat(bo.agree(anas).orElseThrow().bytes()).isEqualTo(shared);
        assertThat(ana.agree(new byte[32])).isEmpty();
        byte[] signature = key.sign("test", anas);
        assertThat(SigningKey.verify(key.publicKey(), "test", anas, signature)).isTrue();
        assertThat(SigningKey.verify(key.publicKey(), "test", bos, signature)).isFalse();
        assertThat(SigningKey.verify(stranger, "test", anas, signature)).isFalse();
        signature[3] ^= 1;
        assertThat(SigningKey.verify(key.publicKey(), "test", anas, signature)).isFalse();
      });
    }
    assertThat(meter.count(Operation.EXCHANGE)).isEqualTo(8);
    assertThat(meter.count(Operation.SIGNATURE)).isEqualTo(2);
    assertThat(meter.count(Operation.VERIFICATION)).isEqualTo(8);
  }

  @Test
  void theSecondEndOfAnExchangeComputesNothing() {
    List<String> calls = new ArrayList<>();
    Suite watched =
        (Suite)
            Proxy.newProxyInstance(
                Suite.class.getClassLoader(),
                new Class<?>[] {Suite.class},
                (_, method, arguments) -> {
                  calls.add(method.getName());
                  return method.invoke(Suite.ACTIVE, arguments);
                });
    CurveCache cache = new CurveCache(1000);
    byte[] anas = cache.x25519Base(watched, ana.bytes());
    byte[] bos = cache.x25519Base(watched, bo.bytes());
    cache.x25519(watched, ana.bytes(), bos, new byte[32]);
    cache.x25519(watched, bo.bytes(), anas, new byte[32]);
    assertThat(calls).containsExactly("x25519Base", "x25519Base", "x25519");
  }
}

package harrow.protocol.keytree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class ViewKeyTest {
  private static final byte[] PLAIN = {1, 2, 3};

  private final Agreement view = new Agreement(2, 1);
  private final ViewKey sender = view.keyAt(0);
  private final ViewKey receiver = view.keyAt(1);

  @Test
  void aMessageOpensOnlyUnderItsViewSenderAndCounter() {
    long counter = sender.nextCounter(0);
    byte[] sealed = sender.seal(0, PLAIN);
    assertThat(receiver.open(0, counter, sealed)).contains(PLAIN);
    assertThat(receiver.open(1, counter, sealed)).isEmpty();
    assertThat(receiver.open(0, counter + 1, sealed)).isEmpty();
    assertThat(receiver.open(0, counter, new byte[3])).isEmpty();
    assertThat(new Agreement(3, 2).keyAt(1).open(0, counter, sealed)).isEmpty();
  }

  @Test
  void theSameWordsAreNeverSealedAlike() {
    assertThat(sender.seal(0, PLAIN))
        .isNotEqualTo(receiver.seal(1, PLAIN))
        .isNotEqualTo(sender.seal(0, PLAIN));
  }

  @Test
  void anErasedKeySealsNothing() {
    sender.erase();
    assertThatIllegalStateException().isThrownBy(() -> sender.seal(0, PLAIN));
  }
}

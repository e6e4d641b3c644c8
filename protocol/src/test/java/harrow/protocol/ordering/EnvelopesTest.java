package harrow.protocol.ordering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.crypto.Identity;
import harrow.protocol.api.Address;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.keytree.ViewKeys;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Contact;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dated message in a signed view (O7, O17). The forger is a member, so it has the view's key. */
class EnvelopesTest {
  private static final int DATED = 8;
  private static final Dating.Ages AGES = new Dating.Ages(5, 9, 2);

  private final View.Context context = new Family().child.context();
  private final Identity ana = context.station().identity;
  private final Roster roster =
      Roster.of(
          List.of(
              new Member(
                  "ops",
                  new Contact(ana.name(), "here", Address.v4(1, 7400)),
                  new Incarnation(1, 0),
                  ana.credential(),
                  true)));
  private final Envelopes receiver = envelopes();

  @ParameterizedTest
  @ValueSource(ints = {1, Payload.MAX_BYTES})
  void itArrivesWithItsDate(int bytes) {
    List<Entry> entries = seal(bytes);
    entries.subList(0, entries.size() - 1).forEach(piece -> receiver.open(piece, false));

    Envelopes.Opened opened = Objects.requireNonNull(receiver.open(entries.getLast(), false));
    assertThat(opened.proved()).isTrue();
    assertThat(opened.content().ages()).isEqualTo(AGES);
  }

  /** The first byte holds the bits, and the next two the ages. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void neitherAgeCanBeChanged(int at) {
    byte[] plain = opened();
    plain[at]++;
    assertThatThrownBy(() -> receiver.open(sealed(plain), false))
        .hasMessageContaining("not signed");
    plain[at]--;
    assertThat(receiver.open(sealed(plain), false)).isNotNull();
  }

  @Test
  void norCanTheDateBeTakenOff() {
    byte[] plain = opened();
    byte[] undated = Arrays.copyOfRange(plain, 2, plain.length);
    undated[0] = (byte) (plain[0] & ~DATED);
    assertThatThrownBy(() -> receiver.open(sealed(undated), false))
        .hasMessageContaining("not signed");
  }

  private byte[] opened() {
    Entry entry = seal(1).getFirst();
    return ViewKeys.copy().open(entry.lane(), entry.counter(), entry.sealed()).orElseThrow();
  }

  private static Entry sealed(byte[] plain) {
    return new Entry(
        0, Priority.NORMAL, 1, ViewKeys.copy().seal(Entry.lane(0, Priority.NORMAL), plain));
  }

  private List<Entry> seal(int bytes) {
    return envelopes()
        .seal(
            Priority.NORMAL,
            new Envelopes.Content(new Payload(new byte[bytes], false), AGES),
            false);
  }

  private Envelopes envelopes() {
    return new Envelopes(new Signatures(context, roster), ViewKeys.copy(), roster.size(), 0);
  }
}

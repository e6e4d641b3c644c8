package harrow.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.protocol.api.Address;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.RollCallFrame.Vouch;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.keytree.Step;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** V15: whatever a relay accepts, it can pass on, with every member spelled out. */
class LongestFramesTest {
  private static final String LONG_NAME = "n".repeat(64);
  private static final long LONG_NUMBER = (1L << 56) - 1;
  private static final int MOST = Roster.MAX_MEMBERS;

  private final Contact contact =
      new Contact(LONG_NAME, LONG_NAME, Address.of(new byte[16], 1), Address.of(new byte[16], 2));
  private final Member member =
      new Member(
          LONG_NAME, contact, new Incarnation(1, Integer.MAX_VALUE), Integer.MAX_VALUE, 0, true);
  private final Holding holding =
      new Holding(
          1,
          LONG_NUMBER,
          LONG_NUMBER,
          farApart(RollCallFrame.MAX_DEPARTED / MOST),
          Digest.NONE,
          List.of());
  private final Holding withLeaves =
      new Holding(
          1,
          LONG_NUMBER,
          LONG_NUMBER,
          holding.departed(),
          Digest.NONE,
          Collections.nCopies(SignedLeave.MOST, new SignedLeave(1, 1, new byte[64])));
  private final List<Receipts> receipts =
      Receipts.sum(
          LongStream.range(0, MOST)
              .mapToObj(view ->
                  new Receipts(
                      view,
                      Signers.NOBODY,
                      Collections.nCopies(20, new TagSum(MOST, LONG_NUMBER, 1)),
                      List.of()))
              .toList());

  @Test
  void theLongestAnswerFits() {
    Party party = new Party(holding, new Delta(1, new BitSet(), List.of(member)));
    List<Party> parties = new ArrayList<>(Collections.nCopies(MOST, party));
    parties.set(0, new Party(withLeaves, party.members()));

    assertFits(
        new Answer(LONG_NAME, 1, new byte[Step.KEY_BYTES], parties, List.of(1L, 2L), receipts));
  }

  @Test
  void theVouchersThatGoAheadOfIt() {
    Voucher longest = new Voucher(1, new byte[Credential.MAX_BYTES], new byte[64]);

    assertFits(new Vouch(LONG_NAME, 1, Collections.nCopies(Vouch.MOST, longest)));
  }

  @Test
  void theLongestInstallFits() {
    List<Origin> origins =
        new ArrayList<>(Collections.nCopies(MOST, new Origin(holding, farApart(1))));
    origins.set(0, new Origin(withLeaves, farApart(1)));
    Step step = new Step(new byte[Step.KEY_BYTES], new byte[Step.MAX_SEALED_BYTES]);

    assertFits(
        new Install(
            LONG_NAME,
            1,
            new Delta(1, new BitSet(), Collections.nCopies(MOST, member)),
            MOST - 1,
            origins,
            everyOther(),
            true,
            new byte[Hash.BYTES],
            Collections.nCopies(Place.MAX_DEPTH + 1, step),
            receipts));
  }

  @Test
  void aPaddedStepIsRefused() {
    Writer out = new Writer(0);
    new Step(new byte[Step.KEY_BYTES], new byte[Step.MAX_SEALED_BYTES + 1]).write(out);

    assertThatThrownBy(() -> Step.read(new Reader(out.toBytes())))
        .isInstanceOf(MalformedException.class);
  }

  private static void assertFits(Frame frame) {
    assertThat(Codec.encode(frame).length).isLessThanOrEqualTo(Link.MAX_FRAME_BYTES);
  }

  private static BitSet everyOther() {
    BitSet set = new BitSet();
    for (int place = 0; place < MOST; place += 2) {
      set.set(place);
    }
    return set;
  }

  /** Each takes three bytes, which is the most that one can. */
  private static BitSet farApart(int count) {
    BitSet set = new BitSet();
    for (int i = 1; i <= count; i++) {
      set.set(200 * i);
    }
    return set;
  }
}

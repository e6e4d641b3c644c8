package harrow.security.attack;

import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Receipts;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.Signers;
import harrow.protocol.keytree.Step;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.security.mesh.Fields;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A device answers a roll call with junk as receipts. */
class JunkProofsTest {

  /** A set of signers takes a few bytes on the wire, and may take kilobytes in memory. */
  @Test
  void receiptsTakeNoMoreThanTheirShare() {
    Signers wide = new Signers(Collections.nCopies(8, Signers.of(Roster.MAX_MEMBERS - 1).places()));
    List<Receipts> junk =
        LongStream.range(0, 256)
            .mapToObj(view -> new Receipts(view, wide, List.of(), List.of()))
            .toList();
    assertThat(heard(junk).receipts()).hasSizeBetween(1, Receipts.MAX_WEIGHT / wide.weight());
  }

  private static Answer heard(List<Receipts> receipts) {
    Answer answer = new Answer(GROUP, 1, new byte[Step.KEY_BYTES], List.of(), List.of());
    return (Answer)
        Codec.decode(new Reader(Codec.encode(Fields.with(answer, "receipts", receipts))));
  }
}

package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.EarlierAuthority;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An earlier version's revocation misses what was issued since, and only a node can say so. */
class NarrowRevocationTest {
  @Test
  void aNodeThatHasRestartedStillNamesTheCredentialThatItSpares() {
    Field field = new Field(1);
    field.authority.issue("ben", List.of(GROUP), field.entropy);
    byte[] narrow = EarlierAuthority.revoke(field.authority, "ben").encode();
    Machine ana = field.add("ana", "camp").start().join(GROUP);
    Machine ben = field.add("ben", "camp").start(ana).join(GROUP);
    field.run(10 * SECOND);
    ben.sleep();

    ana.start().revoke(narrow);

    assertThat(ana.status().reissued()).containsEntry("ben", 100);
  }
}

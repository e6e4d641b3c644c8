package harrow.protocol.field;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Promised.SPLIT_US;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R2: the revoked device has answered a moment ago, as it has in any group that is talking. */
class RevokedParentTest {
  @ParameterizedTest
  @CsvSource({"1, 2", "1, 3", "2, 1", "3, 3"})
  void theOthersHaveAKeyWithoutTheRootInTime(int sites, int each) {
    Field field = new Field(1);
    List<Machine> rest = field.group(sites, each);
    rest.sort(Comparator.comparingLong(Machine::rank));
    Machine root = rest.removeFirst();
    for (int i = 0; i < 100; i++) {
      rest.forEach(Machine::send);
      field.run(20 * MS);
    }

    rest.getLast().revoke(root);

    field.awaitView(SPLIT_US, rest);
  }
}

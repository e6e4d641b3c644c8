package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.EarlierAuthority;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Readers;
import harrow.protocol.api.Send;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** H3: a kept message's live copy is still held when an absent recipient's name comes back. */
class HeldKeptMessageTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDeviceReadsItButNotItsReplacement(boolean replaced) {
    Field field = new Field(1);
    List<Machine> pair = field.group(1, 2);
    Machine author = pair.getFirst();
    Machine absent = pair.getLast();
    absent.sleep();
    field.awaitView(5 * SECOND, List.of(author));
    Readers readers = new Readers(author.view().view(), author.engine().bulk().belonging(GROUP));
    Send forTwo = new Send(1, 1, new Payload(new byte[1], false), 60_000, 2);
    author.engine().send(author.clockUs(), GROUP, forTwo.onlyFor(readers));

    Machine back = absent;
    if (replaced) {
      author.revoke(EarlierAuthority.revoke(field.authority, absent.name).encode());
      back = field.add(absent.name, absent.site).start(author).join(GROUP);
    } else {
      absent.wake();
    }
    field.awaitView(10 * SECOND, List.of(author, back));
    field.run(SECOND);

    assertThat(back.all(Event.Message.class)).hasSize(replaced ? 0 : 1);
  }
}

package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** D8, D10: a node is first seen at the loopback address, by another node of its machine. */
class LoopbackTest {
  private final Field field = new Field(1);
  private final Machine service = field.add("ana", "hq");
  private final Machine second = field.add("abe", "hq");
  private final Machine laptop = field.add("bob", "valley");

  LoopbackTest() {
    service.housemate = second;
    second.housemate = service;
    laptop.onlyDials = true;
    service.start();
    second.start(service).join(GROUP);
    field.run(HEAL_US);
  }

  @Test
  void aMemberThatCannotBeDialledFindsIt() {
    laptop.start(service).join(GROUP);

    field.awaitView(HEAL_US, List.of(second, laptop));
  }

  @Test
  void theWordOfAPeerFromElsewhereIsTheBetter() {
    laptop.start(service);
    field.run(HEAL_US);
    service.join(GROUP);
    field.awaitView(HEAL_US, List.of(service, second));

    assertThat(service.status().groups().getFirst().addresses())
        .containsEntry("ana", service.address());
  }
}

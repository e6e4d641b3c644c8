package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.OpenBug;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only holder of fetched messages has damaged records, which proved others (H4). */
class ParityTest extends KeptCamp {
  private final List<String> orders = new ArrayList<>();

  @BeforeEach
  void fetch() {
    for (int i = 0; i < 200; i++) {
      orders.add("order " + i + "!".repeat(i * 37 % 300));
    }
    ana.tell(replica -> orders.forEach(text -> send(ana, replica, text, HOUR_S, "")));
    camp.link(ana, bo);
    camp.settle();
    ana.kill();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "63", "128", "129", "200", "10, 100, 150"})
  void oneInEachBlockIsPassedOnAllTheSameAndComesBack(String numbers) throws Exception {
    damageAndPassOn(numbers);
    assertThat(told(cy)).isEqualTo(orders);
    assertThat(held(bo)).isEqualTo(orders);
  }

  @Test
  void soIsOneThatAReaderHasFoundFirst() throws Exception {
    damage("30");
    assertThat(told(bo)).hasSize(200).contains("damaged [ana]");
    passOn();
    assertThat(told(cy)).isEqualTo(orders);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64, 127})
  void theFirstOfARunProvesNothingAndIsLostAlone(int number) throws Exception {
    damageAndPassOn(String.valueOf(number));
    orders.remove(number - 1);
    assertThat(held(cy)).isEqualTo(orders);
  }

  @Test
  void twoInOneBlockHoldUpNoLaterOnes() throws Exception {
    damageAndPassOn("5, 7");
    assertThat(held(cy)).containsAll(orders.subList(7, 200));
  }

  @Test
  @OpenBug(id = "B967", failsWith = "the sound ones")
  void norDoTheyTakeEarlierOnesWithThem() throws Exception {
    damageAndPassOn("5, 7");
    assertThat(held(cy).size()).as("the sound ones").isEqualTo(198);
  }

  @Test
  void nothingOfAMessageOutlastsItsExpiry() throws Exception {
    damage("30");
    skip(HOUR_S);
    assertThat(update("DELETE FROM notes WHERE kind = 20")).isZero();
  }

  private void damageAndPassOn(String numbers) throws Exception {
    damage(numbers);
    passOn();
  }

  private void passOn() {
    camp.link(bo, cy);
    camp.settle();
  }

  private void damage(String numbers) throws Exception {
    assertThat(
            update(
                "UPDATE posts SET sealed = zeroblob(length(sealed)) WHERE seq IN ("
                    + numbers
                    + ")"))
        .isPositive();
    bo.start();
    meet(List.of(bo, cy), List.of());
  }

  private int update(String sql) throws Exception {
    bo.kill();
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + bo.file());
        Statement statement = connection.createStatement()) {
      return statement.executeUpdate(sql);
    }
  }
}

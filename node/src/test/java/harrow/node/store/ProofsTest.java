package harrow.node.store;

import static java.lang.Integer.parseInt;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.testing.OpenBug;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only holder of fetched messages has damaged records, which proved others (H4). */
class ProofsTest extends KeptCamp {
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

  /** Returns those that are left. */
  private List<String> damageAndPassOn(String numbers) throws Exception {
    damage(numbers);
    passOn();
    return allBut(numbers);
  }

  private List<String> allBut(String numbers) {
    List<String> sound = new ArrayList<>(orders);
    Stream.of(numbers.split(", ")).forEach(seq -> sound.remove(orders.get(parseInt(seq) - 1)));
    return sound;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1",
        "2",
        "63",
        "64",
        "65",
        "128",
        "200",
        "5, 7",
        "10, 100, 150",
        "61, 62, 63, 64, 65"
      })
  void aDamagedRecordCostsOnlyItself(String numbers) throws Exception {
    List<String> sound = damageAndPassOn(numbers);
    assertThat(held(cy)).isEqualTo(sound);
  }

  @Test
  @OpenBug(id = "B1450", failsWith = "the damaged one too")
  void aLoneDamagedRecordIsMadeWholeAgain() throws Exception {
    damage("30");
    passOn();
    assertThat(held(cy)).as("the damaged one too").isEqualTo(orders);
  }

  @Test
  void aNewReaderIsToldOfTheOneThatIsLost() throws Exception {
    damage("30");
    passOn();
    assertThat(told(cy)).hasSize(200).containsAll(allBut("30"));
  }

  @Test
  void thoughEveryOtherOneIsDamaged() throws Exception {
    List<String> sound =
        damageAndPassOn(
            IntStream.rangeClosed(1, 100).mapToObj(i -> "" + 2 * i).collect(joining(", ")));
    assertThat(held(cy)).isEqualTo(sound);
  }

  @Test
  void orAReaderHasFoundItFirst() throws Exception {
    damage("30");
    assertThat(held(bo)).hasSize(199);
    passOn();
    assertThat(held(cy)).isEqualTo(allBut("30"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void orOneCopyOfEachProofIsDamagedToo(int copy) throws Exception {
    assertThat(
            update(
                "UPDATE notes SET sealed = zeroblob(length(sealed)) WHERE kind = 41 AND id %s (SELECT avg(id + 0.0) FROM notes WHERE kind = 41)"
                    .formatted(copy == 0 ? "<" : ">")))
        .isEqualTo(4);
    List<String> sound = damageAndPassOn("5, 7, 100");
    assertThat(held(cy)).isEqualTo(sound);
  }

  @Test
  void whoeverGetsTheSoundOnesCanPassThemOnInTurn() throws Exception {
    Node di = camp.node("di");
    ana.start();
    meet(List.of(ana, bo, cy, di), List.of());
    List<String> later = sendMany(ana, "later", 20);
    camp.link(ana, bo);
    camp.settle();
    ana.kill();
    damage("5, 7");
    meet(List.of(bo, cy, di), List.of());
    passOn();
    bo.kill();

    meet(List.of(cy, di), List.of());
    camp.link(cy, di);
    camp.settle();

    assertThat(held(di)).hasSize(18).isSubsetOf(later);
  }

  @Test
  void nothingOfAMessageOutlastsItsExpiry() throws Exception {
    damage("30");
    skip(HOUR_S);
    assertThat(update("DELETE FROM notes WHERE kind = 41")).isZero();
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

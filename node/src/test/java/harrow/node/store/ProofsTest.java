package harrow.node.store;

import static java.lang.Integer.parseInt;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.store.PostReader.Moment;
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
      strings = {"1", "2", "63", "64", "65", "127", "128", "129", "200", "64, 65", "10, 100, 150"})
  void oneInEachBlockIsPassedOnAllTheSameAndComesBack(String numbers) throws Exception {
    damage(numbers);
    passOn();
    assertThat(told(cy)).isEqualTo(orders);
    assertThat(held(bo)).isEqualTo(orders);
  }

  @Test
  void soIsOneThatAReaderHasFoundFirst() throws Exception {
    damage("30");
    assertThat(told(bo)).isEqualTo(orders);
    passOn();
    assertThat(told(cy)).isEqualTo(orders);
  }

  @Test
  void andThenAnotherOfItsBlock() throws Exception {
    damage("30");
    assertThat(logged(bo)).isEqualTo(orders);
    damage("31");
    assertThat(logged(bo)).isEqualTo(orders);
  }

  @ParameterizedTest
  @ValueSource(strings = {"due_us = due_us + 1", "seq = 1 << 20"})
  void orOneThatIsDamagedOutsideItsSeal(String change) throws Exception {
    assertThat(update("UPDATE posts SET " + change + " WHERE seq = 30")).isOne();
    restartBo();
    passOn();
    assertThat(told(cy)).isEqualTo(orders);
  }

  /** One that still waits for its turn when it expires is rewritten, and the other is removed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orOneWhoseBlockHasPartlyExpiredSince(boolean hadItsTurn) throws Exception {
    ana.start();
    meet(List.of(ana, bo, cy), List.of());
    ana.tell(replica -> send(ana, replica, "brief", 60, ""));
    orders.addAll(sendMany(ana, "later", 5));
    camp.link(ana, bo);
    camp.settle();
    ana.kill();
    if (hadItsTurn) {
      meet(List.of(bo, cy), List.of());
      skip(5);
      assertThat(told(bo)).contains("brief");
    }
    String last = "SELECT max(rowid) FROM posts";
    assertThat(update("UPDATE posts SET sealed = x'00' WHERE rowid = (" + last + ")")).isOne();
    restartBo();
    skip(61);
    assertThat(logged(bo)).containsAll(orders);
    skip(11);
    assertThat(logged(bo)).isEqualTo(orders);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "63", "64", "65", "128", "200", "10, 100, 150"})
  void withoutItsParityADamagedRecordCostsOnlyItself(String numbers) throws Exception {
    damageParity();
    List<String> sound = damageAndPassOn(numbers);
    assertThat(held(cy)).isEqualTo(sound);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5, 7", "61, 62, 63, 64, 65, 66"})
  void asDoSeveralInOneBlock(String numbers) throws Exception {
    List<String> sound = damageAndPassOn(numbers);
    assertThat(held(cy)).isEqualTo(sound);
  }

  @Test
  void aNewReaderIsToldOfTheOneThatIsLost() throws Exception {
    damageParity();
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
    damageParity();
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
    List<String> sound = damageAndPassOn("5, 7, 100, 102");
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
    assertThat(update("DELETE FROM notes WHERE kind IN (41, 48)")).isZero();
  }

  private static List<String> logged(Node node) {
    return words(node.with(replica -> replica.kept().reader().log(Moment.START, Long.MAX_VALUE)));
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
    restartBo();
  }

  private void damageParity() throws Exception {
    assertThat(update("UPDATE notes SET sealed = x'00' WHERE kind = 48")).isEqualTo(4);
  }

  private void restartBo() {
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

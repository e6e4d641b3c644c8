package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.store.kept.LivePost;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** H12: damage takes an author's own copy of its first message, which only cy has had. */
class DamagedAuthorTest extends KeptCamp {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theGapComesBeforeTheMessageThatSkipsIt(boolean keyed) throws SQLException {
    var _ = sendTwoAndLoseTheFirst(keyed);
    assertThat(held(ana)).containsExactly("halt");

    assertGapFirstBesideTheAuthor();
  }

  @Test
  void alsoIfItsAuthorFindsTheDamageOnlyAsItIsAsked() throws SQLException {
    LivePost later = sendTwoAndLoseTheFirst(true);
    deliver(ana, later, bo);

    assertGapFirstBesideTheAuthor();
  }

  @Test
  void andIfThatIsOfAnotherFeedWhileItsOwnGoesOn() throws SQLException {
    deliver(ana, send(ana, "advance", HOUR_S, "north"), cy);
    send(ana, "wait");
    send(ana, "halt", HOUR_S, "south");
    loseTheFirst();

    meetWithoutCy();
    assertThat(told(bo)).containsExactly("out_of_reach [ana]", "wait", "halt");
  }

  private void assertGapFirstBesideTheAuthor() {
    meetWithoutCy();
    assertThat(told(bo)).containsExactly("out_of_reach [ana]", "halt");
  }

  private void meetWithoutCy() {
    cy.kill();
    meet(List.of(ana, bo), List.of());
    camp.link(ana, bo);
    skip(10);
  }

  private LivePost sendTwoAndLoseTheFirst(boolean keyed) throws SQLException {
    deliver(ana, send(ana, "advance", HOUR_S, keyed ? "north" : ""), cy);
    LivePost later = send(ana, "halt", HOUR_S, keyed ? "south" : "");
    loseTheFirst();
    return later;
  }

  private void loseTheFirst() throws SQLException {
    camp.settle();
    damage(ana, "UPDATE posts SET sealed = zeroblob(length(sealed)) WHERE rowid = 1");
  }
}

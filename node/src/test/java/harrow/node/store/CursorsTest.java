package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.store.kept.Cursor;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cursor is good for as long as its disk is (H6). */
class CursorsTest extends KeptCamp {
  @Test
  void aCursorOutlastsAnyNumberOfRestarts() {
    send(ana, "old");
    camp.settle();
    Cursor cursor = after(ana, null).next();
    for (int run = 0; run < 70; run++) {
      ana.kill();
      restart(ana);
      send(ana, "new");
      camp.settle();
    }

    assertThat(words(after(ana, cursor))).hasSize(70).containsOnly("new");
  }

  @Test
  void cursorsLeadOnAfterTheNoteOfArrivalsIsDamaged() throws Exception {
    List<String> orders = sendMany(ana, "order ", 3);
    camp.settle();
    damage(ana, "UPDATE notes SET sealed = x'00' WHERE kind = 3");

    assertThat(told(ana)).isEqualTo(orders);
    assertThat(words(after(ana, after(ana, null).next()))).isEmpty();
  }

  @Test
  void aMendedMessageIsToldOnlyToThoseWhoHadToSkipIt() throws Exception {
    List<String> orders = sendMany(ana, "order ", 3);
    camp.link(ana, bo);
    camp.settle();
    Cursor hadIt = after(bo, null).next();
    // With its parity it would be whole again before any reader had to skip it.
    damage(bo, "UPDATE notes SET sealed = x'00' WHERE kind = 48");
    damage(bo, "UPDATE posts SET sealed = zeroblob(length(sealed)) WHERE seq = 2");
    Cursor skippedIt = Cursor.parse(after(bo, null).next().text());
    hadIt = after(bo, hadIt).next();
    bo.kill();
    restart(bo);
    camp.link(ana, bo);
    camp.settle();

    assertThat(words(after(bo, skippedIt))).containsExactly(orders.get(1));
    assertThat(words(after(bo, hadIt))).isEmpty();
    assertThat(told(bo)).containsExactlyInAnyOrderElementsOf(orders);
  }

  private void restart(Node node) {
    node.start();
    meet(List.of(ana, bo, cy), List.of());
  }
}

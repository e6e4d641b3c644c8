package harrow.lab.check;

import static harrow.lab.record.KeyAudit.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.record.KeyAudit;
import harrow.lab.record.Promise;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Audits written by hand. A member whose leaf is n answers with the key -n. */
class KeyAuditTest {
  private static final long TOP = 100;

  private static KeyAudit at(long leaf, long parent, Long... children) {
    return new KeyAudit(
        leaf, parent == NONE ? NONE : -leaf, parent, List.of(children), TOP, TOP, leaf);
  }

  private static KeyAudit alone(long leaf, long top, long origin) {
    return new KeyAudit(leaf, NONE, NONE, List.of(), top, origin, leaf);
  }

  private static Play viewOf(int size, KeyAudit... audits) {
    return new Play().audited("v2", size, audits);
  }

  private static void assertCaught(Play play, Promise promise, String... words) {
    assertThat(play.violations())
        .anySatisfy(violation -> assertThat(violation).startsWith(promise.key()).contains(words));
  }

  @Test
  void aTreeOverTheMembersPassesWhoeverIsSilent() {
    KeyAudit root = at(1, NONE, -2L);
    KeyAudit middle = at(2, 1, -3L);
    KeyAudit last = at(3, 2);

    assertThat(viewOf(3, root, middle, last).violations()).isEmpty();
    assertThat(viewOf(3, middle, last).violations()).isEmpty();
    assertThat(viewOf(3, root, last).violations()).isEmpty();
    assertThat(viewOf(3, root, middle).violations()).isEmpty();
    assertThat(viewOf(3, root).violations()).isEmpty();
  }

  @Test
  void viewsWithoutAuditsAreSaidToBeUnchecked() {
    assertThat(new Play().report().notes()).anyMatch(note -> note.contains("audit"));
  }

  @Test
  void aChildWhoIsNotListed() {
    assertCaught(viewOf(2, at(1, NONE, -2L, -9L), at(2, 1)), Promise.ONLY_MEMBERS, "v2", "a.0/1");
  }

  @Test
  void oneSilentMemberExplainsOnlyOneChild() {
    assertCaught(viewOf(2, at(1, NONE, -2L, -9L)), Promise.ONLY_MEMBERS, "not listed");
  }

  @Test
  void aRootWhoIsNotListed() {
    assertCaught(viewOf(2, at(1, 9), at(2, 9)), Promise.ONLY_MEMBERS, "at the root");
  }

  @Test
  void aParentWhoIsNotListed() {
    assertCaught(viewOf(3, at(1, 8), at(2, 9)), Promise.ONLY_MEMBERS, "as a parent");
  }

  @Test
  void aMemberWhoIsNotInTheTree() {
    assertCaught(viewOf(3, at(1, NONE, -2L), at(2, 1)), Promise.ONE_KEY, "no place", "b.0/1");
    assertCaught(viewOf(2, at(1, NONE), at(2, 1)), Promise.ONE_KEY, "did not fold in", "a.1/1");
  }

  @Test
  void foldsThatAreNoTree() {
    assertCaught(viewOf(2, at(1, NONE), at(2, NONE)), Promise.ONE_KEY, "is a root");
    assertCaught(viewOf(3, at(1, NONE), at(2, 3, -3L), at(3, 2, -2L)), Promise.ONE_KEY, "circle");
  }

  @Test
  void aLeafOrATopThatReturns() {
    assertCaught(
        viewOf(1, alone(1, 10, 10)).audited("v3", 1, alone(1, 20, 20)),
        Promise.ONE_KEY,
        "leaf",
        "v2");
    assertCaught(
        viewOf(1, alone(1, 10, 10)).audited("v3", 1, alone(2, 10, 10)),
        Promise.ONE_KEY,
        "secret of view v2");
  }

  @Test
  void twoTopsForOneView() {
    KeyAudit astray = new KeyAudit(2, -2, 1, List.of(), 7, 7, 2);
    assertCaught(viewOf(2, at(1, NONE, -2L), astray), Promise.ONE_KEY, "another secret");
  }

  @Test
  void aCipherFromElsewhere() {
    assertCaught(viewOf(1, alone(1, 10, NONE)), Promise.ONE_KEY, "no key tree");
    assertCaught(
        viewOf(1, alone(1, 10, 10)).audited("v3", 1, alone(2, 20, 10)),
        Promise.ONE_KEY,
        "tree of view v2");
  }

  @Test
  void twoMembersWithTheSameNonces() {
    KeyAudit twin = new KeyAudit(2, -2, 1, List.of(), TOP, TOP, 1);
    assertCaught(viewOf(2, at(1, NONE, -2L), twin), Promise.ONLY_MEMBERS, "nonces", "a.0/1");
  }
}

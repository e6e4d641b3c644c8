package harrow.node.clients;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.socket.BadRequest;
import harrow.node.store.InlineStore;
import harrow.protocol.api.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B2436: nothing passes a request of its chain that the node fails. */
class ChainsTest extends AskedPair {
  private static final String PUT = "'op':'put','key':'k'";
  private static final String KEEP = "'op':'send','keep_s':60";
  private static final String SEND = "'op':'send'";
  private static final Result BROKEN = new Result.Refused(Chains.BROKEN);

  @ParameterizedTest
  @ValueSource(strings = {PUT, KEEP, SEND})
  void noneFollowsOneThatTheStoreRefuses(String next) throws BadRequest {
    String noSuchStamp = ",'stamp':'%016x-%016x'".formatted(1, 1);
    ask("1", PUT + ",'text':'1','chain':'a'" + noSuchStamp);
    ask("2", next + ",'text':'2','chain':'a'");
    ask("3", next + ",'text':'3','chain':'b'");
    ask("4", next + ",'text':'4'");
    net.runFor(SECOND);

    assertThat(results("2")).containsExactly(BROKEN);
    assertThat(heardBy(bo)).containsExactly("3", "4");
  }

  /** The second is done in a later transaction, before the node has heard of the first. */
  @ParameterizedTest
  @ValueSource(strings = {PUT, KEEP})
  void norOneWhoseCommitFails(String next) throws BadRequest {
    ask("0", next + ",'text':'0'");
    net.runFor(6 * SECOND);
    anasDisk.answersNothing = true;
    anasDisk.fault = InlineStore.Fault.FULL;
    ask("1", PUT + ",'text':'1','chain':'a'");
    net.runFor(SECOND / 100);
    anasDisk.fault = InlineStore.Fault.NONE;
    ask("2", next + ",'text':'2','chain':'a'");
    net.runFor(SECOND / 100);
    anasDisk.answersNothing = false;
    net.runFor(3 * SECOND);

    assertThat(results("2")).containsExactly(BROKEN);
    assertThat(heardBy(bo)).containsExactly("0");
  }

  @Test
  void norOneThatAHungDiskLeavesInDoubt() throws BadRequest {
    anasDisk.answersNothing = true;
    ask("1", PUT + ",'text':'1','chain':'a'");
    ask("2", SEND + ",'text':'2','chain':'a'");
    ask("3", SEND + ",'text':'3'");
    net.runFor(9 * SECOND);

    assertThat(results("2")).containsExactly(BROKEN);
    assertThat(heardBy(bo)).containsExactly("3");
  }

  @Test
  void aChainStaysBrokenForWhatItsClientHadAlreadyWritten() throws BadRequest {
    ask("1", SEND + ",'chain':'a','text':'" + "x".repeat(70_000) + "'");
    net.runFor(SECOND);
    ask("2", SEND + ",'text':'2','chain':'a'");

    assertThat(results("2")).containsExactly(BROKEN);
  }

  @Test
  void whatIsAheadOfTheFailureGoesOn() throws BadRequest {
    ask("1", PUT + ",'text':'1','chain':'a'");
    ask("2", SEND + ",'text':'2','chain':'a'");
    ask("3", SEND + ",'chain':'a','text':'" + "x".repeat(70_000) + "'");
    net.runFor(SECOND);

    assertThat(heardBy(bo)).containsExactly("1", "2");
  }
}

package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.socket.BadRequest;
import harrow.protocol.api.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's requests take effect in its order, and one that waits in vain is told for what. */
class RequestOrderTest extends AskedPair {
  private static final String FOR_THREE = "'op':'send','keep_s':60,'text':'x','min_members':3";

  @ParameterizedTest
  @CsvSource({"normal, false", "normal, true", "urgent, false", "bulk, true"})
  void aSendFollowsTheWillThatItsClientHasFired(String priority, boolean keyed) throws BadRequest {
    String level = ",'priority':'" + priority + "'";
    ask("claim", "'op':'claim','name':'pump','text':'off'" + level + (keyed ? ",'key':'k'" : ""));
    net.runFor(SECOND);

    ask("release", "'op':'release','name':'pump','fire':true");
    ask("send", "'op':'send','text':'on'" + level);
    net.runFor(SECOND);

    assertThat(heardBy(bo)).containsExactly("off", "on");
  }

  @Test
  void andTheWillFollowsItsClientsHeldSend() throws BadRequest {
    ask("claim", "'op':'claim','name':'pump','text':'off'");
    net.runFor(SECOND);

    ask("send", "'op':'send','text':'last words','min_members':3");
    ask("release", "'op':'release','name':'pump','fire':true");
    net.runFor(SECOND);
    net.join(net.add("cy")).awaitMembers(3);
    net.runFor(3 * SECOND);

    assertThat(heardBy(bo)).containsExactly("last words", "off");
  }

  @Test
  void aWillThatIsHeldForLongKeepsItsPlace() throws BadRequest {
    ask("claim", "'op':'claim','name':'pump','text':'off'");
    net.runFor(SECOND);

    ask("held", "'op':'send','text':'last words','min_members':3");
    ask("release", "'op':'release','name':'pump','fire':true");
    ask("send", "'op':'send','text':'on'");
    net.runFor(8 * SECOND);
    net.join(net.add("cy")).awaitMembers(3);
    net.runFor(3 * SECOND);

    assertThat(heardBy(bo)).containsExactly("last words", "off", "on");
  }

  @Test
  void aWillThatMustBeSentAgainKeepsItsPlace() throws BadRequest {
    Pair.Client cy = net.join(net.add("cy"));
    ana.awaitMembers(3);
    ask("claim", "'op':'claim','name':'pump','text':'off'");
    net.runFor(SECOND);

    // It is the root.
    net.cutOff.add(net.bo);
    ask("release", "'op':'release','name':'pump','fire':true");
    ana.awaitMembers(2);
    ask("send", "'op':'send','text':'on'");
    net.runFor(8 * SECOND);

    assertThat(heardBy(cy)).containsExactlyInAnyOrder("off", "on");
    assertThat(heardBy(cy)).as("the order that cy heard").containsExactly("off", "on");
  }

  @Test
  void aWillKeepsItsPlaceThoughItsClaimWasNotYetSavedWhenItWasReleased() throws BadRequest {
    ask("held", FOR_THREE + ",'hold_ms':1000");
    ask("claim", "'op':'claim','name':'pump','text':'off','priority':'urgent'");
    ask("release", "'op':'release','name':'pump','fire':true");
    ask("send", "'op':'send','text':'on','priority':'urgent'");
    net.runFor(3 * SECOND);

    assertThat(heardBy(bo)).containsExactly("off", "on");
  }

  @Test
  void aWillFollowsASendThatWaitsInTheNodeAtItsPriority() throws BadRequest {
    ask("claim", "'op':'claim','name':'pump','text':'off','priority':'urgent'");
    net.runFor(SECOND);

    ask("held", FOR_THREE + ",'hold_ms':1000,'priority':'urgent'");
    ask("send", "'op':'send','text':'last words','priority':'urgent'");
    ask("release", "'op':'release','name':'pump','fire':true");
    net.runFor(3 * SECOND);

    assertThat(heardBy(bo)).containsExactly("last words", "off");
  }

  @Test
  void aWillIsNotTurnedAwayByItsClientsFullLine() throws BadRequest {
    ask("claim", "'op':'claim','name':'pump','text':'off'");
    net.runFor(SECOND);

    for (int i = 0; i < 20; i++) {
      ask("held", "'op':'send','min_members':3,'hold_ms':500,'text':'" + "x".repeat(60_000) + "'");
    }
    ask("release", "'op':'release','name':'pump','fire':true");
    net.runFor(SECOND * 3 / 4);
    ask("send", "'op':'send','text':'on'");
    net.runFor(3 * SECOND);

    assertThat(heardBy(bo)).containsExactly("off", "on");
  }

  @Test
  void norDoesItWaitForADiskThatFails() throws BadRequest {
    ask("claim", "'op':'claim','name':'pump','text':'off'");
    net.runFor(SECOND);

    anasDisk.refusesToRead = true;
    ask("release", "'op':'release','name':'pump','fire':true");
    ask("send", "'op':'send','text':'on'");
    net.runFor(SECOND / 2);
    anasDisk.refusesToRead = false;
    net.runFor(5 * SECOND);

    assertThat(heardBy(bo)).containsExactly("off", "on");
  }

  /** B2778. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600})
  void norIsItPassedWhenItsDiskIsFoundToHang(int hangsForMs) throws BadRequest {
    ask("claim", "'op':'claim','name':'pump','text':'off'");
    net.runFor(SECOND);

    anasDisk.hangs = true;
    ask("put", "'op':'put','key':'k','text':'lost'");
    net.runFor(hangsForMs * MS);
    ask("first", "'op':'send','text':'last words'");
    ask("release", "'op':'release','name':'pump','fire':true");
    ask("send", "'op':'send','text':'on'");
    net.runFor(9 * SECOND);

    assertThat(heardBy(bo)).containsExactly("last words", "off", "on");
  }

  /** Every request's text is its number, so whatever a member first hears must rise. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void willsAndSendsKeepTheirOrderThroughAnySplits(int seed) throws BadRequest {
    Random random = new Random(seed);
    List<Pair.Client> all = List.of(ana, bo, net.join(net.add("cy")), net.join(net.add("di")));
    ana.awaitMembers(4);
    List<String> wills = new ArrayList<>();
    for (int number = 0; number < 150; number++) {
      String text = ",'text':'" + number + "'";
      if (random.nextBoolean()) {
        String key = random.nextBoolean() ? ",'key':'k" + number + "'" : "";
        ask("claim", "'op':'claim','name':'n" + number + "'" + text + key);
        ask("release", "'op':'release','fire':true,'name':'n" + number + "'");
        wills.add("" + number);
      } else {
        ask("send", (random.nextBoolean() ? "'op':'send'" : "'op':'put','key':'k'") + text);
      }
      if (random.nextInt(12) == 0) {
        net.cutOff.clear();
        net.cutOff.add(all.get(random.nextInt(all.size())).node);
      }
      net.runFor(random.nextInt(400) * MS);
    }
    net.cutOff.clear();
    net.runFor(9 * SECOND);

    assertThat(heardBy(ana)).containsAll(wills);
    for (Pair.Client each : all) {
      assertThat(heardBy(each).stream().distinct().map(Integer::valueOf)).isSorted();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'op':'put','key':'k'", "'op':'send','keep_s':60"})
  void aSoundDiskIsNotBlamedForAnEarlierRequest(String request) throws BadRequest {
    ask("held", FOR_THREE);
    ask("behind", request + ",'text':'y','hold_ms':1000");
    net.runFor(2 * SECOND);

    assertThat(results("behind"))
        .containsExactly(new Result.Refused("hold_ms passed while an earlier request was held"));
  }

  @Test
  void aHoldOfZeroDoesNotWaitForOne() throws BadRequest {
    String order = "'op':'send','keep_s':60,'text':'go','once':'17'";
    ask("first", order);
    net.runFor(SECOND);
    ask("held", FOR_THREE);
    ask("repeat", order + ",'hold_ms':0,'min_members':3");
    net.runFor(SECOND / 10);

    assertThat(results("repeat")).singleElement().isInstanceOf(Result.Refused.class);
  }

  /** B2220. */
  @Test
  void aWriteGoesAsSoonAsTheOneBeforeItIsRefused() throws BadRequest {
    ask("held", FOR_THREE + ",'hold_ms':2000");
    ask("put", "'op':'put','key':'k','text':'on','hold_ms':15000");
    net.runFor(3 * SECOND);

    assertThat(results("put")).singleElement().isInstanceOf(Result.Stable.class);
  }
}

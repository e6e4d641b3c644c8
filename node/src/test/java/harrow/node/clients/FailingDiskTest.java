package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.node.store.InlineStore.Fault;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.store.Draft;
import harrow.store.Will;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk that fails makes no answer untrue, and loses no will. */
class FailingDiskTest {
  private final Pair pair = new Pair();
  @TempDir private Path directory;
  @AutoClose private InlineStore store;
  private Client owner;
  private Client witness;

  @BeforeEach
  void claimTheTruck() {
    Identity ana = pair.identities.get("ana");
    store = new InlineStore(directory.resolve("store"), ana, () -> pair.nowUs);
    pair.ana.useStore(store, ana.authority(), Entropy.seeded(2));
    witness = pair.join(pair.ana);
    owner = pair.join(pair.ana);
    claim(owner, "offline");
    ask(owner, put("online"));
    pair.runFor(9 * SECOND);
    assertThat(stored()).containsExactly("online");
    witness.heard.clear();
  }

  @Test
  void whatAFailedSyncMayHaveSavedIsNotCalledRefused() {
    store.fault = Fault.SYNC_FAILS;
    ask(owner, put("moving"));
    assertThat(lastResult(owner)).isEqualTo(Result.Unknown.onDisk("SYNC_FAILS"));
    ask(owner, new KeptRequest.Keep(new Request.Send(GROUP, "r", text("go")), 60, "", null));
    assertThat(lastResult(owner)).isEqualTo(Result.Unknown.onDisk("SYNC_FAILS"));

    recover();
    assertThat(stored()).containsExactly("moving");
  }

  @Test
  void aLogSaysThatItMayBeShortUntilTheDiskHasRecovered() {
    store.fault = Fault.FULL;
    ask(owner, put("moving"));
    assertThat(endOfLog().failure()).isEqualTo("FULL");

    recover();
    assertThat(endOfLog().failure()).isNull();
  }

  private KeptNotice.End endOfLog() {
    ask(witness, new KeptRequest.Log(GROUP, "log"));
    StoreNotice last = witness.all(Notice.FromStore.class).getLast().notice();
    return (KeptNotice.End) ((KeptNotice) last).news();
  }

  @Test
  void aWillThatFiresOnAFullDiskIsSentOnceAndStoredLater() {
    store.fault = Fault.FULL;
    owner.leave();
    pair.runFor(5 * SECOND);
    assertThat(witness.all(Notice.Message.class)).hasSize(1);

    recover();
    assertThat(stored()).containsExactly("offline");
    assertThat(witness.all(Notice.Message.class)).hasSize(1);
  }

  @Test
  void andThenGoesOverNoLaterValue() {
    store.fault = Fault.FULL;
    owner.leave();
    pair.runFor(SECOND / 2);
    store.fault = Fault.NONE;
    ask(witness, put("towed"));

    recover();
    assertThat(stored()).containsExactly("towed");
  }

  @Test
  void aClaimThatIsRefusedLeavesTheEarlierWill() {
    store.fault = Fault.FULL;
    claim(witness, "another's");
    assertThat(lastResult(witness)).isInstanceOf(Result.Refused.class);

    recover();
    owner.leave();
    witness.leave();
    pair.runFor(SECOND);
    assertThat(stored()).containsExactly("offline");
  }

  @Test
  void andSoDoesOneThatIsWithdrawnInDoubt() {
    store.fault = Fault.SYNC_FAILS;
    claim(witness, "another's");
    assertThat(lastResult(witness)).isInstanceOf(Result.Unknown.class);

    recover();
    owner.leave();
    witness.leave();
    pair.runFor(SECOND);
    assertThat(stored()).containsExactly("offline");
  }

  @Test
  void aClaimThatMayBeUnsavedHasItsWillFiredAndLaterStored() {
    store.fault = Fault.FULL;
    ask(
        witness,
        new StoreRequest.Claim(
            GROUP, "r", "truck", new Will(draft("lost"), Priority.NORMAL), true));
    witness.leave();
    pair.runFor(SECOND);

    recover();
    assertThat(stored()).containsExactly("lost");
  }

  @Test
  void aReleaseThatTheDiskHasYetToTakeIsNotCalledRefused() {
    store.fault = Fault.FULL;
    ask(owner, new StoreRequest.Release(GROUP, "r", "truck", false));
    assertThat(lastResult(owner)).isInstanceOf(Result.Unknown.class);

    owner.leave();
    recover();
    assertThat(stored()).containsExactly("online");
  }

  @Test
  void aWillOutlastsTheFile() throws IOException {
    Files.move(directory.resolve("store"), directory.resolve("moved"));
    ask(owner, put("refused"));
    recover();
    assertThat(store.replicas.claimsByGroup().get(GROUP))
        .as("what a restart would fire")
        .hasSize(1);

    Files.move(directory.resolve("store"), directory.resolve("moved again"));
    owner.leave();
    recover();
    assertThat(stored()).containsExactly("offline");
  }

  @Test
  void aLeaveWithAWillIsConfirmedOnceThatHasGoneOut() {
    Client far = leaveAsTheLastClient();

    assertThat(owner.await(Notice.Left.class)).isEqualTo(new Notice.Left(GROUP, "requested", true));
    assertThat(far.all(Notice.Message.class)).hasSize(1);
  }

  @Test
  void andIsAnsweredInTimeIfTheDiskHoldsThatUp() {
    store.fault = Fault.FULL;
    leaveAsTheLastClient();
    pair.runFor(5 * SECOND + 2000);

    assertThat(owner.all(Notice.Left.class))
        .containsExactly(new Notice.Left(GROUP, "requested", false));
  }

  /** Returns a client of the other member. */
  private Client leaveAsTheLastClient() {
    Client far = pair.join(pair.bo);
    far.awaitMembers(2);
    owner.awaitMembers(2);
    witness.leave();
    owner.leave();
    return far;
  }

  private void recover() {
    store.fault = Fault.NONE;
    pair.runFor(9 * SECOND);
  }

  private List<String> stored() {
    Client watcher = pair.join(pair.ana);
    ask(watcher, new StoreRequest.Watch(GROUP));
    watcher.leave();
    return watcher.all(Notice.FromStore.class).stream()
        .map(Notice.FromStore::notice)
        .filter(StoreNotice.Value.class::isInstance)
        .map(each -> ((StoreNotice.Value) each).value().record().draft().payload().bytes())
        .map(bytes -> new String(bytes, UTF_8))
        .toList();
  }

  private static Result lastResult(Client client) {
    return client.await(Notice.Outcome.class).result();
  }

  private void claim(Client client, String will) {
    ask(
        client,
        new StoreRequest.Claim(GROUP, "r", "truck", new Will(draft(will), Priority.NORMAL)));
  }

  private static StoreRequest put(String value) {
    return new StoreRequest.Put(new Request.Send(GROUP, "r", text(value)), draft(value), "", null);
  }

  private void ask(Client client, StoreRequest request) {
    client.ask(new Request.ForStore(request));
    pair.runFor(SECOND / 10);
  }

  private static Draft draft(String value) {
    return new Draft("truck", text(value), false, Draft.FOR_EVER);
  }

  private static Payload text(String text) {
    return new Payload(text.getBytes(UTF_8), true);
  }
}

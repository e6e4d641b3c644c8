package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.crypto.Revocation;
import harrow.crypto.Warrant;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.node.store.MachineTime;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Status;
import harrow.store.Limits;
import harrow.store.PostReader;
import harrow.store.Receipts;
import harrow.store.kept.MessageId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the clients of whole nodes are told when ben's name is signed again: by this version, by a
 * restored authority, or by an earlier version, which gave it a new key.
 */
class ReissuedNameTest {
  private static final List<String> OPS = List.of(GROUP);

  private enum End {
    AFTER_AN_ISSUE,
    WITH_KEEP,
    BY_AN_EARLIER_VERSION
  }

  private final Pair net = new Pair();
  private final Entropy entropy = Entropy.seeded(2);
  private final List<InlineStore> disks = new ArrayList<>();
  @TempDir private Path directory;
  private CertificateAuthority beforeBen;
  private Identity first;
  private Client ana;
  private Client bo;
  private Client ben;

  @BeforeEach
  void meet() throws IOException {
    beforeBen = backUp();
    first = net.ca.issue("ben", OPS, entropy);
    ana = follow(net.ana, net.identities.get("ana"));
    bo = follow(net.bo, net.identities.get("bo"));
    ben = start(first);
    ana.awaitMembers(3);
    pass(6);
  }

  @AfterEach
  void close() {
    disks.forEach(InlineStore::close);
  }

  /** The plain send stands for a full link, and both kinds of device read that one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacementReadsNothingThatWasSavedBeforeItThoughTheLiveCopyStillWaits(boolean replaced) {
    switchOff(ben);
    keep(ana, "sent", "");
    ana.ask(new Request.Send(GROUP, "for three", new Payload(new byte[1], false), 30_000, 3));
    keep(ana, "held", "");
    assertThat(ana.all(Notice.Outcome.class)).hasSize(1);

    Client back = ben;
    if (replaced) {
      announce(EarlierAuthority.revoke(net.ca, "ben"));
      back = start(EarlierAuthority.issue(net.ca, "ben", OPS, entropy));
    } else {
      net.cutOff.clear();
    }
    ana.awaitMembers(3);
    pass(40);

    assertThat(ana.all(Notice.Outcome.class)).hasSize(3);
    assertThat(keptFor(back)).isEqualTo(replaced ? List.of() : List.of("sent", "held"));
    assertThat(back.all(Notice.Message.class)).hasSize(replaced ? 1 : 2);
    assertThat(keptFor(bo)).containsExactly("sent", "held");
  }

  /** The lost device sends last, to a member that has not heard of its revocation. */
  @Test
  void aRevokedDeviceSuppressesNoMessageOfItsReplacement() {
    Revocation lost = EarlierAuthority.revoke(net.ca, "ben");
    Client next = start(EarlierAuthority.issue(net.ca, "ben", OPS, entropy));
    for (Client one : List.of(ana, next)) {
      List.of(bo, ben).forEach(other -> net.apart.add(Set.of(one.node, other.node)));
    }
    announce(lost);
    next.awaitMembers(2);
    pass(10);
    MessageId id = keep(next, "true", "position");
    keep(ben, "false", "position");
    assertThat(keptFor(bo)).containsExactly("false");
    assertThat(tally(next, id).waiting()).contains("bo");

    net.cutOff.add(ben.node);
    net.apart.clear();
    pass(25);

    assertThat(keptFor(bo)).containsExactly("false", "true");
    assertThat(tally(next, id).stored()).contains("bo");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredAuthorityShutsOutWhatItNeverSaw(boolean newKey) throws IOException {
    CertificateAuthority restored = backUp();
    switchOff(ben);
    if (newKey) {
      announce(EarlierAuthority.revoke(net.ca, "ben"));
    }
    Identity stolen = newKey ? EarlierAuthority.issue(net.ca, "ben", OPS, entropy) : issueAgain();
    Client device = start(stolen);
    ana.awaitMembers(3);
    pass(6);
    switchOff(device);
    ana = follow(net.restartAna(), net.identities.get("ana"));

    announce(restored.revoke("ben"));

    assertIsKeptOut(start(stolen), Status.Reach.REFUSES_US);
  }

  /** The members know it by a higher generation than the one that the restored authority signs. */
  @Test
  void aDeviceThatARestoredAuthorityHasIssuedAgainGetsWhatIsKeptForIt() throws IOException {
    CertificateAuthority restored = backUp();
    Credential widest = runWithTwoMoreGroups();
    Credential again = restored.signAgain("ben", List.of(GROUP, "boats", "medics"));
    assertThat(again.generation()).isLessThan(widest.generation());
    Client device = start(first.under(again));
    ana.awaitMembers(3);
    pass(5);

    keep(ana, "while present", "");
    switchOff(device);
    keep(ana, "while away", "");
    net.cutOff.remove(device.node);
    pass(40);

    assertThat(keptFor(device)).containsExactly("while present", "while away");
  }

  /** It would be owed nothing, so it must not seem to be in. */
  @Test
  void oneToWhichItHasGivenASecondKeyIsRefusedAndToldSo() {
    var _ = runWithTwoMoreGroups();

    Client second = start(beforeBen.issue("ben", List.of(GROUP, "boats", "medics"), entropy));

    assertIsKeptOut(second, Status.Reach.NAME_TAKEN);
    assertThat(net.ana.protocol().absence(GROUP).missing()).containsExactly("ben");
  }

  @ParameterizedTest
  @EnumSource
  void aDeviceThatOutlastsItsDeputyGetsWhatItWasOwed(End end) {
    Warrant warrant = appoint();
    switchOff(ben);
    MessageId id = keep(ana, "avoid the ford", "");

    Identity next =
        switch (end) {
          case AFTER_AN_ISSUE -> {
            Identity again = issueAgain();
            announce(net.ca.keepIfIssuedSince(warrant, Revocation.NO_DEPUTY).orElseThrow());
            yield again;
          }
          case WITH_KEEP -> {
            var kept = net.ca.keep(warrant, List.of(first.credential()));
            announce(kept.end());
            yield first.under(kept.credential());
          }
          case BY_AN_EARLIER_VERSION -> {
            Identity again = EarlierAuthority.issue(net.ca, "ben", OPS, entropy);
            announce(EarlierAuthority.end(net.ca, warrant));
            yield again;
          }
        };
    pass(5);
    assertThat(tally(ana, id).waiting()).containsExactly("ben");
    Client device = start(next);
    pass(30);

    assertThat(keptFor(device)).containsExactly("avoid the ford");
    assertThat(tally(ana, id).stored()).contains("ben");
  }

  /** The end comes from a copy of the authority that takes ben to be sound. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void aDeputysEndLetsNoRevokedDeviceBackIn(boolean endIsFirst, boolean byAnEarlierVersion) {
    Warrant warrant = appoint();
    switchOff(ben);
    Identity stolen = issueAgain();
    Client device = start(stolen);
    ana.awaitMembers(3);
    switchOff(device);
    List<Revocation> both =
        List.of(
            net.ca.keepIfIssuedSince(warrant, Revocation.NO_DEPUTY).orElseThrow(),
            byAnEarlierVersion ? EarlierAuthority.revoke(net.ca, "ben") : net.ca.revoke("ben"));

    (endIsFirst ? both : both.reversed()).forEach(this::announce);

    assertIsKeptOut(start(stolen), Status.Reach.REFUSES_US);
  }

  private void assertIsKeptOut(Client device, Status.Reach why) {
    pass(15);
    ana.send("secret");
    keep(ana, "order", "");
    pass(10);

    assertThat(keptFor(bo)).containsExactly("order");
    assertThat(device.all(Notice.Message.class)).isEmpty();
    assertThat(keptFor(device)).isEmpty();
    assertThat(device.node.protocol().status(net.nowUs).peers())
        .map(Status.Peer::reach)
        .contains(why);
  }

  /** It is off afterwards. */
  private Credential runWithTwoMoreGroups() {
    Credential wider = net.ca.widen(first.credential(), List.of("boats"));
    Credential widest = net.ca.widen(wider, List.of("medics"));
    switchOff(ben);
    Client device = start(first.under(widest));
    ana.awaitMembers(3);
    pass(6);
    switchOff(device);
    return widest;
  }

  private CertificateAuthority backUp() throws IOException {
    Path copy = Files.createTempDirectory(directory, "authority");
    CredentialFiles.createCa(copy, net.ca, Optional.empty());
    return CredentialFiles.loadCa(copy);
  }

  private Warrant appoint() {
    return net.ca.appoint(List.of("ben"), OPS, entropy).warrants().getFirst();
  }

  private Identity issueAgain() {
    return first.under(net.ca.signAgain("ben", OPS));
  }

  private void announce(Revocation revocation) {
    ana.node.protocol().revoke(net.nowUs, revocation.encode());
    pass(1);
  }

  /** On another machine, with an empty disk. */
  private Client start(Identity identity) {
    return follow(net.add(identity), identity);
  }

  private Client follow(Switchboard node, Identity identity) {
    Path disk = directory.resolve("disk" + disks.size());
    var time = new MachineTime(() -> net.nowUs, () -> net.nowUs, "boot", 0);
    disks.add(new InlineStore(disk, identity, time, entropy, Limits.DEFAULT));
    node.useStore(disks.getLast(), identity.authority(), entropy);
    return net.join(node).ask(new Request.ForStore(new KeptRequest.Follow(GROUP, "follow", null)));
  }

  private void switchOff(Client device) {
    net.cutOff.add(device.node);
    ana.awaitMembers(2);
  }

  private MessageId keep(Client author, String text, String key) {
    var send = new Request.Send(GROUP, text, new Payload(text.getBytes(UTF_8), true));
    author.ask(new Request.ForStore(new KeptRequest.Keep(send, 3600, key, null)));
    pass(3);
    return news(author, text, KeptNotice.Saved.class).getFirst().id();
  }

  private Receipts.Tally tally(Client author, MessageId id) {
    String ref = "receipts at " + net.nowUs;
    author.ask(new Request.ForStore(new KeptRequest.Receipts(GROUP, ref, id, false)));
    net.runUntil(() -> !news(author, ref, KeptNotice.Tallied.class).isEmpty());
    return news(author, ref, KeptNotice.Tallied.class).getLast().tally();
  }

  /** It leaves out gaps. */
  private static List<String> keptFor(Client follower) {
    return news(follower, "follow", KeptNotice.Told.class).stream()
        .<String>mapMulti((told, take) -> {
          if (told.entry() instanceof PostReader.Message it) {
            take.accept(new String(it.post().body().payload().bytes(), UTF_8));
          }
        })
        .toList();
  }

  private static <T> List<T> news(Client client, String ref, Class<T> kind) {
    List<T> news = new ArrayList<>();
    for (Notice notice : client.heard) {
      if (notice instanceof Notice.FromStore(String _, KeptNotice it)
          && ref.equals(it.ref())
          && kind.isInstance(it.news())) {
        news.add(kind.cast(it.news()));
      }
    }
    return news;
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      net.runFor(SECOND);
    }
  }
}

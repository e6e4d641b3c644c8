package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CredentialFiles;
import harrow.crypto.DeviceKey;
import harrow.crypto.KeyRequest;
import harrow.node.store.Camp.Node;
import harrow.testing.OpenBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The authority's key opens no store of a key that was made on its device. */
class PrivateStoreTest extends KeptCamp {
  private static final List<String> GRANTS = List.of(Camp.GROUP);

  @TempDir private Path keys;

  @Test
  void evenIfItsRequestWasCarriedOff() throws IOException {
    enrol(DeviceKey.createOnDevice(camp.entropy));
    save(start());

    assertOnlyTheDeviceOpensIt();
  }

  @Test
  void anEarlierVersionsKeyIsKnownByItsRequestAndTakesBackWhatItLeft() throws IOException {
    DeviceKey key = DeviceKey.create(camp.entropy);
    enrol(key);
    save(start());
    leaveRequestOf(key);
    CredentialFiles.noteReissue(keys, key, "di");

    assertOnlyTheDeviceOpensIt();
  }

  @Test
  void norOneThatItHasInherited() throws IOException {
    save(issue());
    enrol(DeviceKey.createOnDevice(camp.entropy));

    assertOnlyTheDeviceOpensIt();
  }

  @Test
  @OpenBug(id = "B1260", failsWith = "closed")
  void norAnEarlierVersionsWithoutItsRequest() throws IOException {
    enrol(DeviceKey.create(camp.entropy));
    save(start());

    assertOnlyTheDeviceOpensIt();
  }

  @Test
  void anIssuedKeyStillHandsItsStoreOnAfterAskingAgain() throws IOException {
    DeviceKey key = DeviceKey.create(camp.entropy);
    enrol(key);
    CredentialFiles.noteReissue(keys, key, "di");
    leaveRequestOf(key);
    save(start());

    assertThat(issue().values()).containsEntry("ford", "closed");
  }

  @Test
  void andBesideAnotherKeysRequest() throws IOException {
    enrol(DeviceKey.create(camp.entropy));
    leaveRequestOf(DeviceKey.create(camp.entropy));
    save(start());

    assertThat(issue().values()).containsEntry("ford", "closed");
  }

  private void assertOnlyTheDeviceOpensIt() throws IOException {
    start().kill();
    Node authoritys = issue();
    assertThat(authoritys.values()).isEmpty();
    authoritys.kill();
    assertThat(start().values()).containsEntry("ford", "closed");
  }

  private void enrol(DeviceKey key) throws IOException {
    KeyRequest request = key.request("di");
    var inheritance = camp.ca.inheritanceOf("di");
    var credential = camp.ca.sign(request, GRANTS);
    CredentialFiles.saveDeviceKey(keys, key);
    CredentialFiles.saveCredential(keys, credential, camp.ca.authority());
    inheritance.save(keys, credential);
  }

  private void leaveRequestOf(DeviceKey key) throws IOException {
    CredentialFiles.saveRequest(keys.resolve(CredentialFiles.REQUEST), key.request("di"));
  }

  private static void save(Node node) {
    node.put("ford", "closed");
    node.kill();
  }

  private Node start() throws IOException {
    return camp.node(CredentialFiles.loadIdentity(keys), 0);
  }

  private Node issue() {
    return camp.node(camp.ca.issueInLine("di", GRANTS, camp.entropy), 0);
  }
}

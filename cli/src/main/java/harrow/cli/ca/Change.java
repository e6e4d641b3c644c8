package harrow.cli.ca;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.DeviceKey;
import harrow.crypto.Entropy;
import harrow.crypto.Pass;
import harrow.crypto.TextFiles;
import harrow.node.fleet.FleetList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What one row of a roster asks of the authority and of its device's directory. It is worked out
 * from the disk alone, so a run that was killed leaves the next one just the rest to do.
 *
 * @param earlier the latest credential that the name had, if that is known
 * @param stale whether the directory lacks the credential, or something that goes with it
 * @param hasKey whether the directory will have the device's secret key
 * @param newList the list of the devices that it coordinates, if the directory lacks that
 */
record Change(
    Path home,
    Optional<DeviceKey> newKey,
    Optional<Credential> earlier,
    Credential credential,
    Optional<Pass> pass,
    boolean stale,
    boolean hasKey,
    DeviceSettings settings,
    List<String> changedSettings,
    Optional<byte[]> newList) {

  /** Signs what the row needs, in memory only. */
  static Change of(RosterFile.Row row, FleetPlan fleet, CertificateAuthority ca, Path out)
      throws IOException {
    String name = row.name();
    fleet.requirePlace(row);
    List<String> grants = fleet.grantsOf(row);
    Path home = out.resolve(name);
    if (Files.exists(home) && !Files.isDirectory(home)) {
      throw new IOException(home + " is not a directory");
    }
    Optional<Credential> held = Enrolment.consult(ca, home, name);
    Optional<DeviceKey> newKey = Optional.empty();
    Optional<Credential> earlier = Optional.empty();
    Credential credential;
    if (ca.isFree(name)) {
      Enrolment.requireVacant(home);
      newKey = Optional.of(DeviceKey.create(Entropy.system()));
      credential = ca.sign(newKey.get().request(name), grants);
    } else {
      earlier = held.filter(ca::isLatest).or(() -> ca.latestOf(name).filter(ca::isLatest));
      credential =
          earlier
              .filter(it -> Set.copyOf(it.grants()).equals(Set.copyOf(grants)))
              .orElseGet(() -> ca.signAgain(name, grants));
      Enrolment.requireOwn(home, credential);
    }
    boolean drafted = newKey.isPresent() || CredentialFiles.holdsDraftKey(home, credential);
    Optional<Pass> pass = ca.passFor(credential);
    boolean whole =
        held.equals(Optional.of(credential))
            && Files.exists(home.resolve(CredentialFiles.AUTHORITY))
            && (pass.isEmpty() || Files.exists(home.resolve(Pass.FILE)));
    DeviceSettings there = DeviceSettings.read(home.resolve(DeviceSettings.FILE));
    DeviceSettings settings = DeviceSettings.of(row, fleet).over(there);
    settings.requireGranted(credential, home.resolve(DeviceSettings.FILE));
    return new Change(
        home,
        newKey,
        earlier,
        credential,
        pass,
        drafted || !whole,
        drafted || Files.exists(home.resolve(CredentialFiles.DEVICE_KEY)),
        settings,
        settings.changesFrom(there),
        unlessIn(home.resolve(DeviceSettings.FLEET_LIST), fleet.listOf(name)));
  }

  private static Optional<byte[]> unlessIn(Path file, Optional<FleetList> list) throws IOException {
    Optional<byte[]> wanted = list.map(it -> it.text().getBytes(UTF_8));
    boolean isThere =
        wanted.isPresent()
            && Files.exists(file)
            && Arrays.equals(wanted.get(), Files.readAllBytes(file));
    return isThere ? Optional.empty() : wanted;
  }

  String name() {
    return credential.name();
  }

  boolean isNeeded() {
    return stale || !changedSettings.isEmpty() || newList.isPresent();
  }

  boolean issuesAgain() {
    return newKey.isEmpty() && !earlier.equals(Optional.of(credential));
  }

  /** The grants that the new credential lacks, and that the earlier one goes on giving. */
  List<String> dropped() {
    return earlier.map(it -> it.grantsBeyond(credential)).orElse(List.of());
  }

  String describe() {
    String grants = String.join(" ", credential.grants());
    if (newKey.isPresent()) {
      return "new, for " + grants;
    }
    List<String> parts = new ArrayList<>();
    if (issuesAgain()) {
      parts.add("issued again, for " + grants);
    } else if (stale) {
      parts.add("files written again");
    }
    // A file that lacks even this one is new, and says nothing of what the device has.
    if (!changedSettings.isEmpty() && !(stale && changedSettings.contains("credentials"))) {
      parts.add("new settings: " + String.join(", ", changedSettings));
    }
    if (newList.isPresent()) {
      parts.add("a new list of the devices that it coordinates");
    }
    return String.join("; ", parts);
  }

  /** A name keeps the key that the ledger gives it, so this comes before the ledger is saved. */
  void draft() throws IOException {
    TextFiles.createDirectories(home);
    TextFiles.sweep(home);
    if (newKey.isPresent()) {
      CredentialFiles.saveDraftKey(home, newKey.get());
    }
  }

  /** The key gets its name last, so a new directory that has one is whole. */
  void finish(CertificateAuthority ca) throws IOException {
    if (newList.isPresent()) {
      TextFiles.writePublic(home.resolve(DeviceSettings.FLEET_LIST), newList.get());
    }
    if (!changedSettings.isEmpty()) {
      settings.save(home.resolve(DeviceSettings.FILE));
    }
    if (stale) {
      CredentialFiles.savePublicFiles(home, credential, ca.authority(), pass);
      CredentialFiles.finishKey(home, credential);
    }
  }
}

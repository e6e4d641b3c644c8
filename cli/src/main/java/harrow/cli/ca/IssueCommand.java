package harrow.cli.ca;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.DeviceKey;
import harrow.crypto.Entropy;
import harrow.crypto.Names;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "issue",
    header = "Make keys and credentials for devices.",
    description = {
      "Each DIR/NAME/ holds a secret key: move it to its device, and give it to",
      "`harrow node --credentials`. To make the key on the device, see `request`.",
      "A name that is in use keeps its key, and gets a new credential for it."
    },
    footerHeading = "%nExample:%n",
    footer = "  harrow ca issue ca --groups 'ops-*' --groups medics --out keys ana ben")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class IssueCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "CA_DIR", description = "From `harrow ca init`.")
  private Path directory;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "NAME",
      description = "One for each device.")
  private List<String> names = new ArrayList<>();

  @Mixin private final Enrolment enrolment = new Enrolment();
  @Mixin private final Passphrases.Current passphrase = new Passphrases.Current();

  @Override
  public Integer call() throws IOException {
    enrolment.check(spec.commandLine());
    Map<String, DeviceKey> newKeys = new LinkedHashMap<>();
    List<Credential> issued = new ArrayList<>();
    try (OpenAuthority open = new OpenAuthority(directory, passphrase)) {
      open.recallIssued(spec.commandLine().getErr());
      for (String name : new LinkedHashSet<>(names)) {
        issued.add(sign(open.ca(), Names.checkNode(name), newKeys));
      }
      // A name keeps the key that the ledger gives it, so the key must be on the disk first.
      for (Map.Entry<String, DeviceKey> each : newKeys.entrySet()) {
        CredentialFiles.saveDraftKey(enrolment.directoryOf(each.getKey()), each.getValue());
      }
      open.saveLedger();
      open.saveIssued();
      handOut(open.ca(), issued);
    }
    issued.forEach(each -> report(each.name(), newKeys.containsKey(each.name())));
    return 0;
  }

  private Credential sign(CertificateAuthority ca, String name, Map<String, DeviceKey> newKeys)
      throws IOException {
    Path home = enrolment.directoryOf(name);
    Enrolment.consult(ca, home, name);
    if (ca.isFree(name)) {
      Enrolment.requireVacant(home);
      DeviceKey key = DeviceKey.create(Entropy.system());
      newKeys.put(name, key);
      return ca.sign(key.request(name), enrolment.grants());
    }
    Credential credential = ca.signAgain(name, enrolment.grants());
    Enrolment.requireOwn(home, credential);
    return credential;
  }

  /**
   * The keys get their names last, so a directory that has one is whole. After a failure or a kill,
   * the same command finishes the rest.
   */
  private void handOut(CertificateAuthority ca, List<Credential> issued) throws IOException {
    for (Credential each : issued) {
      Enrolment.savePublicFiles(ca, enrolment.directoryOf(each.name()), each);
    }
    enrolment.preload(ca, issued.stream().map(Credential::name).toList());
    for (Credential each : issued) {
      CredentialFiles.finishKey(enrolment.directoryOf(each.name()), each);
    }
  }

  private void report(String name, boolean isNew) {
    Path home = enrolment.directoryOf(name);
    PrintWriter say = spec.commandLine().getOut();
    say.println("issued " + name + " in " + home);
    if (!isNew) {
      Enrolment.warnOfEarlierCredential(name, spec.commandLine().getErr());
      if (Files.notExists(home.resolve(CredentialFiles.DEVICE_KEY))) {
        say.println(
            "%s has no key: put its files beside the device.key of %s, and restart its node"
                .formatted(home, name));
      }
    }
  }
}

package harrow.cli.ca;

import static harrow.crypto.CredentialFiles.AUTHORITY;
import static harrow.crypto.CredentialFiles.CREDENTIAL;
import static harrow.crypto.CredentialFiles.DEVICE_KEY;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.BundleFiles;
import harrow.crypto.Credential;
import harrow.crypto.CredentialException;
import harrow.crypto.CredentialFiles;
import harrow.crypto.CredentialHistory;
import harrow.crypto.Identity;
import harrow.crypto.Inheritance;
import harrow.crypto.Pass;
import harrow.crypto.TextFiles;
import harrow.node.fleet.AssignmentFiles;
import harrow.node.fleet.FleetList;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "install",
    header = "On a device: take its directory, and start its service.",
    description = {
      "Copies the credentials into place, and lays the directory's settings over those",
      "in harrow.toml, where the rest stay. It also brings a device up to date, and",
      "never replaces its key, or a later credential."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  sudo harrow ca install /media/stick/ana",
      "  harrow ca install keys/ana --to ~/harrow"
    })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class InstallCommand implements Callable<Integer> {
  /** The credential comes last, so the files beside it are never older than it is. */
  private static final List<String> PUBLIC_FILES =
      List.of(AUTHORITY, Pass.FILE, BundleFiles.PEERS, Inheritance.FILE, CREDENTIAL);

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "This device's, from `apply`, `issue` or `sign`.")
  private Path source;

  @Option(
      names = "--to",
      paramLabel = "DIR",
      description = "Install there, and start nothing. Default: /etc/harrow, for the service.")
  private @Nullable Path to;

  @Override
  public Integer call() throws IOException {
    Optional<UserPrincipal> owner = to == null ? Optional.of(Service.account()) : Optional.empty();
    Path file = (to == null ? Service.DIRECTORY : to).resolve(DeviceSettings.FILE);
    DeviceSettings earlier = DeviceSettings.read(file);
    String place = earlier.credentialsOr("credentials");
    Path target = file.resolveSibling(place);
    DeviceSettings settings =
        DeviceSettings.read(source.resolve(DeviceSettings.FILE))
            .over(earlier)
            .withCredentials(place);
    Identity identity = check(target);
    settings.requireGranted(identity.credential(), file);

    Path listFile = source.resolve(DeviceSettings.FLEET_LIST);
    Optional<FleetList> list =
        Files.exists(listFile) ? Optional.of(FleetList.read(listFile)) : Optional.empty();

    warnOfLostGrants(identity.credential(), target);
    copyCredentials(identity.credential(), target, owner);
    PrintWriter say = spec.commandLine().getOut();
    say.println("installed the credentials of " + identity.name() + " in " + target);
    if (list.isPresent()) {
      Path installed = file.resolveSibling(DeviceSettings.FLEET_LIST);
      FleetList whole = list.get().after(FleetList.readOrNone(installed));
      TextFiles.writePublic(installed, whole.text().getBytes(UTF_8));
    }
    if (!settings.equals(earlier)) {
      if (Files.exists(file)) {
        // Comments are not carried over.
        TextFiles.writePublic(
            file.resolveSibling(DeviceSettings.FILE + ".old"), Files.readAllBytes(file));
      }
      settings.save(file);
      say.println("set " + String.join(", ", settings.changesFrom(earlier)) + " in " + file);
    }
    for (String group : earlier.groups()) {
      if (!settings.groups().contains(group)) {
        say.printf(
            "%s is missed in %s until you run `harrow leave %2$s`%n", identity.name(), group);
      }
    }
    if (Files.exists(source.resolve(DEVICE_KEY)) && !Files.isSameFile(source, target)) {
      say.println(
          "delete " + source.resolve(DEVICE_KEY) + ", since whoever reads it is this device");
    }
    say.println(
        to == null && Service.restart()
            ? "restarted the service, which also starts at boot"
            : "start or restart the node: harrow node --config " + file);
    return 0;
  }

  /** Returns what the node would be, unless that would cost the device what it has. */
  private Identity check(Path target) throws IOException {
    if (Files.notExists(source.resolve(CREDENTIAL))) {
      throw new IOException(
          source + " has no credential: give one device's directory, once `apply` has finished it");
    }
    Credential offered =
        CredentialFiles.loadCredential(
            source.resolve(CREDENTIAL), CredentialFiles.loadAuthority(source));
    if (CredentialFiles.holdsAnotherKey(target, offered.keys())) {
      throw new IOException(
          "%s holds another key than that of %s, and a key is never overwritten: bring this device's own directory, or move that one away"
              .formatted(target, offered.name()));
    }
    boolean isNew = !Files.exists(target.resolve(DEVICE_KEY));
    if (isNew && CredentialFiles.holdsDraftKey(source, offered)) {
      throw new IOException(source + " is unfinished: run the command that wrote it again");
    } else if (isNew && Files.notExists(source.resolve(DEVICE_KEY))) {
      throw new IOException(
          "neither %s nor %s has the device.key of %s: if that is gone, revoke the name and enrol a new one"
              .formatted(source, target, offered.name()));
    }
    Identity identity =
        CredentialFiles.loadIdentity(source, (isNew ? source : target).resolve(DEVICE_KEY));
    if (installedIn(target).orElse(null) instanceof Identity present) {
      if (!present.name().equals(identity.name())
          || !present.authority().fingerprint().equals(identity.authority().fingerprint())) {
        throw new IOException(
            target + " is enrolled under another name or authority: move it away first");
      } else if (present.credential().isLaterOfSameDevice(offered)) {
        throw new IOException(
            "%s has a later credential than %s: bring the latest".formatted(target, source));
      }
    }
    return identity;
  }

  /** The issuer may never have seen a credential that a deputy signed and a coordinator carried. */
  private void warnOfLostGrants(Credential offered, Path target) {
    if (installedIn(target).orElse(null) instanceof Identity present) {
      List<Path> places = new ArrayList<>(to == null ? Service.DATA : List.of());
      places.add(target);
      Credential sent = AssignmentFiles.latestOf(present.credential(), places, present.authority());
      List<String> lost =
          sent.grants().stream()
              .filter(grant -> !present.credential().grants().contains(grant))
              .filter(grant -> !offered.grants().contains(grant) && !offered.grants(grant))
              .toList();
      if (offered.isLaterOfSameDevice(sent) && !lost.isEmpty()) {
        spec.commandLine()
            .getErr()
            .printf(
                "warning: %s loses %s, which a coordinator had sent it: unless that is meant, run `harrow ca grant` on this directory, and install it again%n",
                offered.name(), String.join(", ", lost));
      }
    }
  }

  private static Optional<Identity> installedIn(Path target) {
    try {
      return Optional.of(CredentialFiles.loadIdentity(target));
    } catch (CredentialException absentOrDamaged) {
      return Optional.empty();
    }
  }

  /** What the node has written there, such as its revocations, stays. */
  private void copyCredentials(Credential offered, Path target, Optional<UserPrincipal> owner)
      throws IOException {
    TextFiles.createDirectories(target);
    TextFiles.sweep(target);
    // With it the node can still leave a group that the new one lacks, and hand over what it holds.
    if (installedIn(target).orElse(null) instanceof Identity present
        && !offered.grantsAllOf(present.credential())) {
      CredentialHistory.add(target, present.credential());
    }
    for (String name : PUBLIC_FILES) {
      if (Files.exists(source.resolve(name))) {
        TextFiles.writePublic(target.resolve(name), Files.readAllBytes(source.resolve(name)));
      }
    }
    Path key = target.resolve(DEVICE_KEY);
    if (Files.notExists(key)) {
      CredentialFiles.saveDeviceKey(
          target, CredentialFiles.loadDeviceKey(source.resolve(DEVICE_KEY)));
    }
    if (owner.isPresent()) {
      Service.give(key, owner.get());
      Service.give(target, owner.get());
    }
  }
}

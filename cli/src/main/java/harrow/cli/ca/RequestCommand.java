package harrow.cli.ca;

import harrow.crypto.CredentialFiles;
import harrow.crypto.DeviceKey;
import harrow.crypto.Entropy;
import harrow.crypto.KeyRequest;
import harrow.crypto.Names;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "request",
    header = "Make a key on this device, so that its secret never leaves it.",
    description = {
      "Writes DIR/NAME/device.key and DIR/NAME/request. Carry the request to the",
      "authority, and bring the files that `sign` writes back into DIR/NAME/."
    },
    footerHeading = "%nExample:%n",
    footer = "  harrow ca request --out keys ana")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class RequestCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "NAME", description = "What this device is to be called.")
  private String name;

  @Option(names = "--out", paramLabel = "DIR", description = "Write DIR/NAME/. Default: here.")
  private Path out = Path.of("");

  @Option(
      names = "--same-key",
      description = "Use the key in DIR/NAME/ or DIR/, to be issued again.")
  private boolean sameKey;

  @Override
  public Integer call() throws IOException {
    Path named = out.resolve(Names.checkNode(name));
    // An installed device's directory need not bear its name.
    Path directory = sameKey && Files.notExists(named) && holdsThisDevice(out) ? out : named;
    Path file = directory.resolve(CredentialFiles.REQUEST);
    DeviceKey key =
        sameKey
            ? CredentialFiles.loadDeviceKey(directory.resolve(CredentialFiles.DEVICE_KEY))
            : newKeyIn(directory);
    KeyRequest request = sameKey ? key.requestAgain(name) : key.request(name);
    try {
      CredentialFiles.saveRequest(file, request);
    } catch (IOException e) {
      // Nothing has used the key, and it would stop the next try.
      var _ = !sameKey && directory.resolve(CredentialFiles.DEVICE_KEY).toFile().delete();
      throw e;
    }
    PrintWriter say = spec.commandLine().getOut();
    say.println(
        (sameKey ? "kept the key of " : "made a key for ")
            + name
            + ", with fingerprint "
            + request.fingerprint());
    say.println("carry " + file + " to the authority, for `harrow ca sign`");
    return 0;
  }

  private boolean holdsThisDevice(Path directory) throws IOException {
    return Files.exists(directory.resolve(CredentialFiles.DEVICE_KEY))
        && CredentialFiles.loadIdentity(directory).name().equals(name);
  }

  private static DeviceKey newKeyIn(Path directory) throws IOException {
    DeviceKey key = DeviceKey.create(Entropy.system());
    Enrolment.requireVacant(directory);
    CredentialFiles.saveDeviceKey(directory, key);
    return key;
  }
}

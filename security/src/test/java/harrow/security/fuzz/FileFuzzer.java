package harrow.security.fuzz;

import static harrow.security.mesh.Mesh.GROUP;

import harrow.crypto.CredentialFiles;
import harrow.crypto.DeviceKey;
import harrow.crypto.Pass;
import harrow.node.settings.ConfigFile;
import harrow.security.mesh.Mesh;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** The files of enrolment, and the settings file. Damage must end in a message for a person. */
public final class FileFuzzer {
  private static final List<String> FILES =
      List.of(
          "device.key",
          "credential",
          "authority",
          "authority.key",
          "ledger",
          "request",
          "revocation",
          "settings.toml");

  /** It has a first byte of its own, since a longer list would change what the corpus means. */
  private static final byte PASS = 'P';

  private static final Path DIRECTORY = enrol();

  private FileFuzzer() {}

  /** The first byte says which file the rest replaces. */
  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    Path file =
        DIRECTORY.resolve(
            input.length > 0 && input[0] == PASS ? Pass.FILE : new Choices(input).oneOf(FILES));
    byte[] sound = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOfRange(input, Math.min(1, input.length), input.length));
    try {
      load(file);
    } catch (IOException refusal) {
      if (!refusal.getMessage().contains(DIRECTORY.toString())) {
        throw new AssertionError("the message names no file", refusal);
      }
    } finally {
      Files.write(file, sound);
    }
  }

  private static void load(Path file) throws IOException {
    switch (file.getFileName().toString()) {
      case "authority.key", "ledger" -> CredentialFiles.loadCa(DIRECTORY);
      case "request" -> CredentialFiles.loadRequest(file);
      case "revocation" -> CredentialFiles.loadRevocation(file);
      case "settings.toml" -> ConfigFile.read(file);
      default -> CredentialFiles.loadIdentity(DIRECTORY);
    }
    CredentialFiles.kindOf(file);
  }

  private static Path enrol() {
    try {
      Path directory = Files.createTempDirectory("harrow-fuzz");
      directory.toFile().deleteOnExit();
      for (String name : FILES) {
        directory.resolve(name).toFile().deleteOnExit();
      }
      directory.resolve(Pass.FILE).toFile().deleteOnExit();
      Mesh mesh = new Mesh(1);
      CredentialFiles.saveIdentity(directory, mesh.enrol("ana", GROUP));
      CredentialFiles.saveCa(directory, mesh.ca);
      CredentialFiles.saveRevocation(directory.resolve("revocation"), mesh.ca.revoke("ana"));
      CredentialFiles.saveRequest(
          directory.resolve("request"), DeviceKey.create(mesh.entropy).request("bo"));
      Files.createFile(directory.resolve("settings.toml"));
      return directory;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

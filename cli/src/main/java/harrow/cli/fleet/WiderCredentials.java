package harrow.cli.fleet;

import harrow.cli.front.Words;
import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Pass;
import harrow.node.fleet.Instruction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the credentials that {@code assign} is to carry. Each device checks its own. */
final class WiderCredentials {
  private WiderCredentials() {}

  /**
   * Each path is a credential, a device's directory, or a directory of those. Each must grant the
   * groups to be joined, or it would be called taken though it adds nothing.
   */
  static Map<String, Instruction.Widen> find(
      List<Path> paths, List<String> devices, List<String> joins) throws IOException {
    Map<String, Instruction.Widen> found = new HashMap<>();
    for (Path path : paths) {
      List<Path> files = filesAt(path, devices);
      if (files.isEmpty()) {
        throw new IOException(path + " has no credential of " + Words.list(devices));
      }
      for (Path file : files) {
        Credential credential = CredentialFiles.loadUnchecked(file);
        if (!devices.contains(credential.name())) {
          throw new IOException(
              file + " is the credential of " + credential.name() + ", which you have not named");
        }
        List<String> lacking = joins.stream().filter(group -> !credential.grants(group)).toList();
        if (!lacking.isEmpty()) {
          throw new IOException(
              "%s does not grant %s, so nothing was sent: widen it with `harrow ca grant`"
                  .formatted(file, Words.list(lacking)));
        }
        found.put(credential.name(), Instruction.Widen.to(credential.encode(), Pass.beside(file)));
      }
    }
    return found;
  }

  private static List<Path> filesAt(Path path, List<String> devices) {
    Path inside = path.resolve(CredentialFiles.CREDENTIAL);
    if (!Files.isDirectory(path)) {
      return List.of(path);
    } else if (Files.isRegularFile(inside)) {
      return List.of(inside);
    }
    return devices.stream()
        .map(name -> path.resolve(name).resolve(CredentialFiles.CREDENTIAL))
        .filter(Files::exists)
        .toList();
  }
}

package harrow.cli.ca;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.cli.front.Json;
import harrow.crypto.Authority;
import harrow.crypto.BundleFiles;
import harrow.crypto.Credential;
import harrow.crypto.CredentialException;
import harrow.crypto.CredentialFiles;
import harrow.crypto.KeyRequest;
import harrow.crypto.Ledger;
import harrow.crypto.Revocation;
import harrow.crypto.Warrant;
import harrow.crypto.WarrantFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "show",
    header = "Check and print a credential, an authority, a request or a revocation.",
    description = "Prints no secret.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow ca show keys/ana",
      "  harrow ca show ca --json",
      "  harrow ca show ben.revocation --authority keys/ana"
    })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class ShowCommand implements Callable<Integer> {
  record OfCredential(
      String kind,
      String name,
      List<String> groups,
      int generation,
      String id,
      String key,
      String authority) {}

  record OfAuthority(
      String kind,
      String fingerprint,
      List<String> enrolled,
      List<String> revoked,
      List<Appointed> deputies) {}

  record Appointed(String name, boolean revoked, List<String> groups, List<String> names) {
    String line() {
      return "%s%s: groups %s; names %s"
          .formatted(
              name, revoked ? " (revoked)" : "", String.join(" ", groups), String.join(" ", names));
    }
  }

  record OfDeputy(
      String kind,
      String authority,
      List<String> groups,
      List<String> names,
      List<String> enrolled,
      List<String> revoked) {}

  record OfRequest(String kind, String name, String fingerprint) {}

  record OfRevocation(
      String kind, String name, int generation, List<String> spares, String authority) {}

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "PATH",
      description = "A device's or an authority's directory, or a file.")
  private Path path;

  @Option(
      names = "--authority",
      paramLabel = "DIR",
      description = "Check a file against the authority in DIR. Default: the file's directory.")
  private @Nullable Path authorityDirectory;

  @Option(names = "--json", description = "Print one line of JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    Record shown = Files.isDirectory(path) ? ofDirectory() : ofFile();
    ObjectNode fields = Json.of(shown);
    PrintWriter say = spec.commandLine().getOut();
    if (json) {
      say.println(fields);
    } else {
      fields.remove("deputies");
      for (Map.Entry<String, JsonNode> field : fields.properties()) {
        say.println("%-12s %s".formatted(field.getKey(), text(field.getValue())));
      }
      if (shown instanceof OfAuthority authority) {
        authority.deputies.forEach(
            each -> say.println("%-12s %s".formatted("deputy", each.line())));
      }
    }
    return 0;
  }

  private Record ofDirectory() throws IOException {
    if (holds(CredentialFiles.AUTHORITY_KEY)) {
      return ofAuthority();
    }
    if (!holds(CredentialFiles.CREDENTIAL) && holds(CredentialFiles.REQUEST)) {
      return ofRequest(path.resolve(CredentialFiles.REQUEST));
    }
    if (holds(CredentialFiles.DEVICE_KEY)) {
      // Fails as the node would, if the key and the credential do not belong together.
      CredentialFiles.loadIdentity(path);
    }
    return ofCredential(path.resolve(CredentialFiles.CREDENTIAL));
  }

  private Record ofAuthority() throws IOException {
    Authority authority =
        CredentialFiles.isLocked(path)
            ? CredentialFiles.loadAuthority(path)
            : CredentialFiles.loadCa(path).authority();
    warnOfBreaches(authority);
    if (!holds(WarrantFiles.OWN)) {
      return new OfAuthority(
          "authority", authority.fingerprint(), names(false), names(true), deputies(authority));
    }
    List<Warrant> warrants = WarrantFiles.load(path.resolve(WarrantFiles.OWN), authority);
    return new OfDeputy(
        "deputy",
        authority.fingerprint(),
        warrants.getFirst().grants(),
        warrants.stream().map(Warrant::name).toList(),
        names(false),
        names(true));
  }

  private void warnOfBreaches(Authority authority) throws IOException {
    PrintWriter err = spec.commandLine().getErr();
    Ledger ledger = new Ledger(CredentialFiles.loadLedger(path));
    try {
      ledger.recall(BundleFiles.load(path.resolve(BundleFiles.ISSUED), authority));
    } catch (CredentialException e) {
      err.println("warning: " + e.getMessage());
    }
    ledger.breaches().forEach(each -> err.println("warning: " + each));
  }

  private List<Appointed> deputies(Authority authority) throws IOException {
    List<Appointed> deputies = new ArrayList<>();
    for (String deputy : WarrantFiles.deputiesOf(path)) {
      List<Warrant> warrants = WarrantFiles.load(WarrantFiles.ofDeputy(path, deputy), authority);
      deputies.add(
          new Appointed(
              deputy,
              WarrantFiles.hasEnded(path, deputy),
              warrants.getFirst().grants(),
              warrants.stream().map(Warrant::name).toList()));
    }
    return deputies;
  }

  private Record ofFile() throws IOException {
    return switch (CredentialFiles.kindOf(path)) {
      case CredentialFiles.CREDENTIAL -> ofCredential(path);
      case CredentialFiles.REQUEST -> ofRequest(path);
      case CredentialFiles.REVOCATION -> ofRevocation();
      default -> throw new IOException(path + " is not a credential, a request or a revocation");
    };
  }

  private Record ofCredential(Path file) throws IOException {
    Authority authority = authorityFor(file);
    Credential it = CredentialFiles.loadCredential(file, authority);
    return new OfCredential(
        "credential",
        it.name(),
        it.grants(),
        it.generation(),
        it.id(),
        it.keys().fingerprint(),
        authority.fingerprint());
  }

  private static Record ofRequest(Path file) throws IOException {
    KeyRequest request = CredentialFiles.loadRequest(file);
    return new OfRequest("request", request.name(), request.fingerprint());
  }

  private Record ofRevocation() throws IOException {
    Authority authority = authorityFor(path);
    Revocation it =
        authority
            .checkRevocation(CredentialFiles.loadRevocation(path))
            .orElseThrow(() -> new IOException(path + " is damaged, or from another authority"));
    return new OfRevocation(
        "revocation", it.name(), it.generation(), it.spared(), authority.fingerprint());
  }

  private Authority authorityFor(Path file) throws IOException {
    if (authorityDirectory != null) {
      return CredentialFiles.loadAuthority(authorityDirectory);
    }
    if (Files.exists(file) && !Files.exists(file.resolveSibling(CredentialFiles.AUTHORITY))) {
      throw new IOException("nothing to check " + file + " against: give --authority DIR");
    }
    return CredentialFiles.loadAuthority(file.resolveSibling(""));
  }

  private boolean holds(String file) {
    return Files.exists(path.resolve(file));
  }

  private List<String> names(boolean revoked) throws IOException {
    return CredentialFiles.loadLedger(path).entrySet().stream()
        .filter(entry -> entry.getValue().revoked().coversAll() == revoked)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static String text(JsonNode value) {
    if (!value.isArray()) {
      return value.asText();
    }
    return value.isEmpty()
        ? "(none)"
        : value.valueStream().map(JsonNode::asText).collect(Collectors.joining(" "));
  }
}

package harrow.cli.front;

import harrow.bridge.Tls;
import harrow.crypto.SavedText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The certificate with which a verb serves TLS. */
public final class TlsOptions {
  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "Serve only TLS, with this PEM chain of certificates.")
  private @Nullable Path cert;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "The PEM key of --tls-cert.")
  private @Nullable Path key;

  public boolean areGiven() {
    return cert != null || key != null;
  }

  public Optional<Tls> load() throws IOException {
    if (!areGiven()) {
      return Optional.empty();
    }
    if (cert == null || key == null) {
      throw new IllegalArgumentException("give both --tls-cert and --tls-key, or neither");
    }
    return Optional.of(load(cert, key));
  }

  public static Tls load(Path cert, Path key) throws IOException {
    String chain = SavedText.read(cert);
    String secret = SavedText.read(key);
    try {
      return Tls.of(chain, secret);
    } catch (IOException e) {
      throw new IOException("cannot use " + cert + " and " + key + ": " + e.getMessage(), e);
    }
  }
}

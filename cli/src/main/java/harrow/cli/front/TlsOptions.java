package harrow.cli.front;

import harrow.crypto.SavedText;
import harrow.serving.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Consumer;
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

  public Optional<Tls> load(Consumer<String> log) throws IOException {
    if (!areGiven()) {
      return Optional.empty();
    }
    if (cert == null || key == null) {
      throw new IllegalArgumentException("give both --tls-cert and --tls-key, or neither");
    }
    return Optional.of(load(cert, key, log));
  }

  /** A flaw is only logged, since the clock may be wrong and a client need not check. */
  public static Tls load(Path cert, Path key, Consumer<String> log) throws IOException {
    String chain = SavedText.read(cert);
    String secret = SavedText.read(key);
    try {
      Tls tls = Tls.of(chain, secret);
      Tls.flaws(chain, Instant.now())
          .forEach(flaw ->
              log.accept("warning: clients that check " + cert + " will refuse it: " + flaw));
      return tls;
    } catch (IOException e) {
      throw new IOException("cannot use " + cert + " and " + key + ": " + e.getMessage(), e);
    }
  }
}

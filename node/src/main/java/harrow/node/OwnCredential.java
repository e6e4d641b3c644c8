package harrow.node;

import harrow.crypto.Credential;
import harrow.crypto.CredentialException;
import harrow.crypto.CredentialFiles;
import harrow.crypto.CredentialHistory;
import harrow.crypto.Identity;
import harrow.node.clients.Switchboard;
import harrow.node.settings.Settings;
import harrow.node.store.StoreThread;
import harrow.protocol.api.Protocol;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Reads the node's credential again, and gives a wider one to the protocol and the store (G11). */
final class OwnCredential implements Switchboard.Reloader {
  private final Path file;
  private final Path state;
  private final Protocol protocol;
  private final StoreThread store;
  private final Consumer<LongConsumer> loop;
  private final Log log;
  private Identity identity;
  private Credential inFile;

  OwnCredential(
      Settings settings, Protocol protocol, StoreThread store, Consumer<LongConsumer> loop, Log log)
      throws CredentialException {
    state = settings.state();
    file = settings.credentials().resolve(CredentialFiles.CREDENTIAL);
    identity = settings.identity();
    inFile = CredentialFiles.loadCredential(file, identity.authority());
    this.protocol = protocol;
    this.store = store;
    this.loop = loop;
    this.log = log;
    remember(identity.credential());
  }

  /** A later credential may lack one of its groups. It returns at once, since the disk may hang. */
  private void remember(Credential held) {
    Runnable write =
        () -> {
          try {
            CredentialHistory.add(state, held);
          } catch (CredentialException e) {
            log.warn("the state directory has no copy of the credential: " + e.getMessage());
          }
        };
    Thread.ofPlatform().name("credential").daemon().start(write);
  }

  Identity identity() {
    return identity;
  }

  List<String> grants() {
    return identity.latest().grants();
  }

  /** The loop must not wait for a disk. A client waits for each thread, which bounds them. */
  @Override
  public void reload(Consumer<List<String>> granted, Consumer<String> failed) {
    var authority = identity.authority();
    Runnable read =
        () -> {
          try {
            Credential found = CredentialFiles.loadCredential(file, authority);
            loop.accept(nowUs -> take(nowUs, found, granted, failed));
          } catch (CredentialException e) {
            loop.accept(_ -> failed.accept(String.valueOf(e.getMessage())));
          }
        };
    Thread.ofPlatform().name("reload").daemon().start(read);
  }

  private void take(
      long nowUs, Credential found, Consumer<List<String>> granted, Consumer<String> failed) {
    // The file stays as it was when a coordinator sends a wider one.
    if (!found.equals(inFile) && !found.equals(identity.latest())) {
      try {
        widen(nowUs, found);
      } catch (IllegalArgumentException refusal) {
        failed.accept(file + ": " + refusal.getMessage());
        return;
      }
    }
    inFile = found;
    granted.accept(grants());
  }

  /** Throws {@link IllegalArgumentException}, with a reason, unless that widens the one in use. */
  void widen(long nowUs, Credential wider) {
    identity = identity.widenedBy(wider);
    store.widen(identity);
    protocol.widen(nowUs, wider);
    remember(wider);
    log.info("widened generation=" + wider.generation() + " grants=" + String.join(",", grants()));
  }
}

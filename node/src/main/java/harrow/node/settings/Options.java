package harrow.node.settings;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Settings as a person wrote them, in flags or in a file: unchecked, and any may be absent. */
public record Options(
    @Nullable Path credentials,
    @Nullable String listen,
    @Nullable String site,
    List<String> peers,
    @Nullable Path state,
    @Nullable Path socket,
    List<String> groups,
    List<String> signedGroups,
    @Nullable String metrics,
    @Nullable String uplink,
    boolean relay,
    boolean metered,
    boolean showGrants,
    List<String> keepChat) {

  /** These, and the other's wherever these are silent. */
  public Options or(Options other) {
    return new Options(
        credentials != null ? credentials : other.credentials,
        listen != null ? listen : other.listen,
        site != null ? site : other.site,
        !peers.isEmpty() ? peers : other.peers,
        state != null ? state : other.state,
        socket != null ? socket : other.socket,
        !groups.isEmpty() ? groups : other.groups,
        !signedGroups.isEmpty() ? signedGroups : other.signedGroups,
        metrics != null ? metrics : other.metrics,
        uplink != null ? uplink : other.uplink,
        relay || other.relay,
        metered || other.metered,
        showGrants || other.showGrants,
        !keepChat.isEmpty() ? keepChat : other.keepChat);
  }
}

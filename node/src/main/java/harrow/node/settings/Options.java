package harrow.node.settings;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    List<String> keepChat,
    FleetOptions fleet) {

  /** The settings other than the groups in which those differ, by their names in the file. */
  public List<String> differencesFrom(Options other) {
    List<String> names = new ArrayList<>();
    note(names, "credentials", credentials, other.credentials);
    note(names, "listen", listen, other.listen);
    note(names, "site", site, other.site);
    note(names, "peers", peers, other.peers);
    note(names, "state", state, other.state);
    note(names, "socket", socket, other.socket);
    note(names, "signed_groups", signedGroups, other.signedGroups);
    note(names, "metrics", metrics, other.metrics);
    note(names, "uplink", uplink, other.uplink);
    note(names, "relay", relay, other.relay);
    note(names, "metered", metered, other.metered);
    note(names, "show_grants", showGrants, other.showGrants);
    note(names, "keep_chat", keepChat, other.keepChat);
    note(names, "fleet", fleet.group(), other.fleet.group());
    note(names, "coordinators", fleet.coordinators(), other.fleet.coordinators());
    note(names, "fleet_list", fleet.list(), other.fleet.list());
    return names;
  }

  private static void note(
      List<String> names, String name, @Nullable Object one, @Nullable Object other) {
    if (!Objects.equals(one, other)) {
      names.add(name);
    }
  }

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
        !keepChat.isEmpty() ? keepChat : other.keepChat,
        fleet.or(other.fleet));
  }
}

package harrow.node.settings;

import harrow.crypto.BundleFiles;
import harrow.crypto.Credential;
import harrow.crypto.CredentialException;
import harrow.crypto.CredentialHistory;
import harrow.crypto.Identity;
import harrow.node.fleet.AssignmentFiles;
import harrow.node.fleet.FleetList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a node starts as: the credential that is installed, or a later one that a coordinator has
 * carried to it, with those earlier ones that grant a group which it has since lost.
 */
final class StartingIdentity {
  private StartingIdentity() {}

  static Identity of(Identity installed, Path credentials, Path state) {
    // The node warns of a damaged copy when it reads them for their instructions.
    var assigned =
        new AssignmentFiles(state, DefaultPaths.spares(credentials), installed, _ -> {})
            .load()
            .all();
    Identity identity = assigned.over(installed);
    List<Credential> known =
        Stream.of(
                CredentialHistory.load(state, installed.authority()),
                CredentialHistory.load(credentials, installed.authority()),
                assigned.credential().stream().toList(),
                identity.credential().generation() == 0
                    ? List.<Credential>of()
                    : preloaded(installed, credentials))
            .flatMap(List::stream)
            .filter(identity.credential()::mayReplace)
            .sorted(Credential.BY_RANK.reversed())
            .toList();
    List<Credential> needed = new ArrayList<>();
    for (Credential each : known) {
      List<String> lost = new ArrayList<>(each.grantsBeyond(identity.credential()));
      needed.forEach(later -> lost.retainAll(each.grantsBeyond(later)));
      // A device only visits its fleet group, and keeps no message there.
      if (!lost.stream().allMatch(grant -> grant.startsWith(FleetList.PREFIX))) {
        needed.add(each);
      }
    }
    return identity.withEarlier(needed);
  }

  /** They serve a device whose state is gone, and whose files were replaced by hand. */
  private static List<Credential> preloaded(Identity installed, Path credentials) {
    try {
      return BundleFiles.load(credentials.resolve(BundleFiles.PEERS), installed.authority())
          .issuedTo(installed.name());
    } catch (CredentialException damaged) {
      return List.of();
    }
  }
}

package harrow.protocol.ordering;

import harrow.crypto.Credential;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.SigningBudget;
import harrow.protocol.station.Station;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Signs one view's messages, and checks whom they are from (O7). */
final class Signatures {
  private static final String LABEL = "harrow message";

  private final Station station;
  private final String group;
  private final SigningBudget.Meter traffic;
  private final Roster roster;
  private final boolean required;
  private final Set<Priority> introduced = EnumSet.noneOf(Priority.class);

  /** Those that have come in this view's order, and which all members therefore have alike. */
  private final Map<Integer, Credential> credentials = new HashMap<>();

  private boolean arePutOff;

  Signatures(View.Context context, Roster roster) {
    station = context.station();
    group = context.group();
    traffic = context.traffic();
    this.roster = roster;
    required = roster.members().stream().anyMatch(Member::wantsSignatures);
  }

  /** Whether a member has asked that no unsigned message be delivered. */
  boolean areRequired() {
    return required;
  }

  /**
   * Counts a message that is about to be sent, and says whether to sign it. A group that is behind
   * delivers little, and only seems quiet.
   */
  boolean shouldSign(Priority priority, boolean behind) {
    traffic.count();
    return required
        || (roster.size() > 1
            && (priority == Priority.URGENT || (!behind && traffic.affordsSigning())));
  }

  /** True once for each lane whose receivers must not have to wait for the credential. */
  boolean shouldIntroduce(Priority priority) {
    return (required || priority == Priority.URGENT) && introduced.add(priority);
  }

  byte[] credential() {
    return station.identityIn(group).credential().encode();
  }

  byte[] sign(byte[] statement) {
    return station.identity.sign(LABEL, statement);
  }

  void onIntroduced(int sender, byte[] encoded) {
    station.checks.spend();
    Credential known = held(sender);
    Optional<Credential> checked =
        known != null && Arrays.equals(known.encode(), encoded)
            ? Optional.of(known)
            : station.identity.authority().check(encoded);
    checked
        .filter(roster.get(sender)::holds)
        .filter(credential -> credential.grants(group))
        .ifPresent(credential -> credentials.put(sender, credential));
  }

  /** Given one order, every member comes to the same verdict. */
  boolean isSignedBy(int sender, byte[] statement, byte[] signature) {
    return verify(credentials.get(sender), statement, signature);
  }

  /** For a message that is delivered either way, so that each member may judge for itself. */
  boolean proves(Entry entry, Supplier<byte[]> statement, byte[] signature) {
    return (entry.priority() == Priority.URGENT || arePutOff || traffic.affordsChecking())
        && verify(held(entry.sender()), statement.get(), signature);
  }

  /** Whether a signature by that member would be checked, if only its credential had come. */
  boolean missesCredentialOf(int sender) {
    return sender < roster.size() && traffic.affordsChecking() && held(sender) == null;
  }

  /** Messages that the node itself has put off are no burst, and must not go unproved as one. */
  void setPutOff(boolean on) {
    arePutOff = on;
  }

  void onReceived() {
    if (!arePutOff) {
      traffic.count();
    }
  }

  private boolean verify(@Nullable Credential credential, byte[] statement, byte[] signature) {
    station.checks.spend();
    return credential != null && credential.verify(LABEL, statement, signature);
  }

  private @Nullable Credential held(int sender) {
    Member member = roster.get(sender);
    return credentials.get(sender) instanceof Credential known
        ? known
        : station.credentials.find(member.name(), member.generation(), member.credentialId());
  }
}

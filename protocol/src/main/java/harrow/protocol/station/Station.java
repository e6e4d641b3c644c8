package harrow.protocol.station;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.crypto.RunKey;
import harrow.protocol.api.Address;
import harrow.protocol.api.Boot;
import harrow.protocol.api.Counters;
import harrow.protocol.api.Effects;
import harrow.protocol.api.LocalNetwork;
import harrow.protocol.session.TokenBucket;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What all parts of one node share: who it is, what time it is, and its ways to the world. */
public final class Station {
  public static final long SITE_SETTLING_US = Promised.SPLIT_US;

  /** A handshake, a probe and an exchange of names take this many cycles at the two ends (D5). */
  private static final int ELECTION_CYCLES = 8;

  /** As the node started. What it signs for a group goes by {@link #identityIn}. */
  public final Identity identity;

  public final RunKey runKey;
  public final Entropy entropy;
  public final Effects effects;
  public final Agenda agenda;
  public final Load load;
  public final Counters counters = new Counters();
  public final Revocations revocations;
  public final Credentials credentials;

  /** For the messages of views, and apart from that, for those fetched to end one. */
  public final Ration backlogs = new Ration(24 << 20);

  public final Ration tails = new Ration(12 << 20);

  /** For lists of members, past and present: some 45,000 with names of ordinary length. */
  public final Ration rosters = new Ration(20 << 20);

  public final PairKeys pairKeys = new PairKeys(this);
  public final SigningBudget signing;
  public final Occupancy occupancy;

  /** Since when a near peer has shared its site's name. */
  public long siteSharedUs = Agenda.NEVER;

  public final RegisterQuota registrations = new RegisterQuota(this);

  /**
   * For checking signatures: about half a tick of a core, of which a starved node has an eighth.
   */
  public final Quota checks = new Quota(128, 16);

  /**
   * For making pair keys. Whole groups wait for each, and each is made once, so a starved node
   * gains nothing by putting them off.
   */
  public final Quota exchanges = new Quota(128, 64);

  /** The tries of all the groups that miss too many members to try in a heal's time (T8). */
  public final TokenBucket longRounds = new TokenBucket(2, 5);

  /** Whether a group has had to wait for room at a client since the last poll began (O11). */
  public boolean clientsWereFull;

  /** The same for room on a link. */
  public boolean linksWereFull;

  /** Whether any of the node's groups is without an open view. */
  public boolean isChangingViews;

  /** Whether it is starved, has just started, and has yet to get into some of its groups (L20). */
  public boolean joinsFirst;

  /** The groups whose deliveries wait for that. */
  public Set<String> deliverLater = Set.of();

  /** While some member may still be fetching the end of a view. */
  public final KeyPause flushPause = new KeyPause(Promised.SPLIT_US);

  /** While a link that has just come into touch may be carrying a merge. */
  public final KeyPause mergePause = new KeyPause(Promised.HEAL_US);

  /** Since when it has been able to look for its groups, or never while it waits (R6). */
  public long briefedUs;

  /** How many members it lets into a view (T14). Tests lower it, to do without thousands. */
  public int maxMembers = Promised.MAX_MEMBERS;

  /** Whether this node is a relay (W6). It is set before the links are made. */
  public boolean isRelay;

  /** Whether the operator pays for each byte that crosses the uplink (M1). It is set likewise. */
  public boolean isMetered;

  /** S18: whether the operator lets a device without a pass show its credential to relays. */
  public boolean showsGrants;

  /** It is set likewise. */
  public Boot boot = Boot.UNKNOWN;

  /** When a link within its site last turned far, so that the site may now be several (D5). */
  public long dividedUs = Agenda.LONG_AGO;

  private final String label;
  private Contact contact;
  private long renamedUs = Agenda.LONG_AGO;
  private boolean hasLeftAddress;
  private @Nullable Address loopback;
  private int joins;
  public final TwinSightings twins = new TwinSightings();
  private long twinNotedUs = Agenda.LONG_AGO;

  public Station(Identity identity, Contact contact, Entropy entropy, Effects effects, long nowUs) {
    this.identity = identity;
    this.contact = contact;
    label = contact.site();
    this.entropy = entropy;
    this.effects = effects;
    runKey = new RunKey(identity, entropy);
    agenda = new Agenda(nowUs);
    load = agenda.load;
    load.readMachineBy(effects::processors);
    occupancy = new Occupancy(agenda);
    signing = new SigningBudget(agenda);
    revocations = new Revocations(identity.authority());
    credentials = new Credentials(identity);
  }

  /** This device under the credential by which it is in that group (G11). */
  public Identity identityIn(String group) {
    return credentials.own().in(group);
  }

  /** O9: whether the groups' memory must be counted at every poll. */
  public boolean isShortOfMemory() {
    return backlogs.isTight() || tails.isTight() || rosters.isTight();
  }

  public boolean isBriefed() {
    return briefedUs != Agenda.NEVER;
  }

  public Contact contact() {
    return contact;
  }

  /** The site that the operator gave, or nothing. */
  public String label() {
    return label;
  }

  /** Whether it has a label, or its site's name has stood for longer than an election takes. */
  public boolean knowsItsSite() {
    long electionUs = ELECTION_CYCLES * agenda.level().cycleUs();
    return !label.isEmpty() || nowUs() - renamedUs >= electionUs;
  }

  /** Whether it has near peers, and they and it have only just begun to elect their site's name. */
  public boolean isSiteStarting() {
    return label.isEmpty() && siteSharedUs != Agenda.NEVER && !isSiteSettled();
  }

  /** D5: whether it has a label, or its site's name has been shared for a while. */
  public boolean isSiteSettled() {
    return !label.isEmpty() || nowUs() - siteSharedUs >= SITE_SETTLING_US;
  }

  /** A node without a label has found that it belongs to that site. */
  public void foundIn(String site) {
    renamedUs = nowUs();
    contact = contact.inSite(site);
  }

  /**
   * A node that listens on every interface has found its address, or the last that it had.
   *
   * @param second another of its machine's, at which a peer sees it
   */
  public void seenAt(Address address, boolean outdated, @Nullable Address second) {
    hasLeftAddress = outdated;
    List<LocalNetwork> networks = effects.localNetworks();
    // While the machine has no network at all, what it last had is the best guess.
    Address local = networks.isEmpty() ? contact.local() : networks.getFirst().address();
    boolean direct = networks.stream().anyMatch(network -> network.address().equals(address));
    boolean twoNetworks = direct && second != null;
    contact =
        new Contact(contact.name(), contact.site(), address, direct ? second : local, twoNetworks);
  }

  /** Where another node of this machine has seen this one, if any has (D10). */
  public @Nullable Address loopback() {
    return loopback;
  }

  public void seenAtLoopback(Address address) {
    loopback = address;
  }

  /** Whether that is this node's address. One that its machine has given up may be a peer's now. */
  public boolean isAt(Address address) {
    return !hasLeftAddress && address.equals(contact.address());
  }

  /** Whether that address is on one of this machine's own subnets. */
  public boolean isOnLocalNetwork(Address address) {
    return effects.localNetworks().stream().anyMatch(network -> network.contains(address));
  }

  /** Two devices of that name are running. The operator is told, once a minute at most. */
  public void noteTwin(String name) {
    twins.note(nowUs(), name);
    if (nowUs() - twinNotedUs >= 60 * Agenda.SECOND) {
      twinNotedUs = nowUs();
      effects.twin(name);
    }
  }

  /** A number that no other join of this run has had. */
  public int nextJoin() {
    return joins++;
  }

  public long nowUs() {
    return agenda.nowUs();
  }

  /** A number below the bound, for choices that need not be secret. */
  public int pick(int bound) {
    return Math.floorMod(entropy.nextLong(), bound);
  }
}

package harrow.protocol.frame;

import harrow.crypto.Credential;
import harrow.protocol.api.Address;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Link;
import harrow.protocol.link.Urgency;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;
import java.util.stream.Stream;

/** Frames between any two enrolled nodes, whatever their groups (D1 to D7, R1). */
public sealed interface NodeFrame extends Frame {
  static List<Kind> kinds() {
    return List.of(
        new Kind(0, Preamble.class, in -> new Preamble(in.address(), in.blob())),
        new Kind(
            1, Beacon.class, in -> new Beacon(in.id(), in.number(), in.upTo(Beacon.MAX_FLAGS))),
        new Kind(2, Claim.class, Claim::read),
        new Kind(
            3,
            Referral.class,
            in ->
                new Referral(
                    in.text(Claim.MAX_GROUP_BYTES),
                    in.text(),
                    in.list(Referral.MAX_RIVALS, Contact::read))),
        new Kind(
            4,
            SiteName.class,
            in -> new SiteName(in.upTo(Integer.MAX_VALUE), in.flag(), in.text())),
        new Kind(
            5, Compare.class, in -> new Compare(in.upTo(Integer.MAX_VALUE), in.id(), in.blob())),
        new Kind(
            6,
            Revoked.class,
            in ->
                new Revoked(
                    in.oneOf(Revoked.Why.values()), in.list(Revoked.MAX_STATEMENTS, Reader::blob))),
        new Kind(
            7,
            UplinkNews.class,
            in -> new UplinkNews(in.number(), in.number(), in.number(), in.number())),
        new Kind(8, OutageNews.class, in -> new OutageNews(in.number(), in.number())),
        new Kind(
            9,
            Introduction.class,
            in -> new Introduction(in.list(Introduction.MAX_OTHERS, Contact::read))),
        new Kind(10, SharedKey.class, in -> new SharedKey(in.blob())),
        new Kind(11, Sentry.class, in -> new Sentry(Contact.read(in))),
        new Kind(
            12, WatchSites.class, in -> new WatchSites(in.list(WatchSites.MOST, Contact::read))),
        new Kind(
            13, InReach.class, in -> new InReach(in.text(), in.list(InReach.MOST, Reader::text))),
        new Kind(14, Nearness.class, in -> new Nearness(in.oneOf(Nearness.Vote.values()))),
        new Kind(15, AskDigest.class, _ -> new AskDigest()));
  }

  /**
   * D11: the frame as it may pass between this node and that peer, either way. A peer without
   * grants is told no site, and is believed on none, or it could try names and watch what follows.
   */
  default NodeFrame asBetween(Channel peer) {
    return peer.credential() instanceof Credential proved && proved.grants().isEmpty()
        ? withoutSites()
        : this;
  }

  default NodeFrame withoutSites() {
    return this;
  }

  private static List<Contact> withoutSites(List<Contact> contacts) {
    return contacts.stream().map(Contact::withoutSite).toList();
  }

  @Override
  default void sendTo(Channel link) {
    NodeFrame told = asBetween(link);
    // V15: a hint is repeated for as long as it matters, so one may be dropped.
    boolean isHint = this instanceof Beacon || this instanceof Claim || this instanceof Referral;
    if (!(isHint && link.isFlooded())) {
      link.send(Codec.encode(told), urgency());
    }
  }

  /** Sends it in place of any of its kind that has not left, so a flood is not passed on (V15). */
  default void postTo(Link link) {
    link.post(Codec.typeOf(getClass()), Codec.encode(asBetween(link)));
  }

  /** Sends a hint on another node's behalf, in place of any like it that still waits (V15). */
  default void passOnTo(Link link, List<Integer> way, String group, String claimant) {
    link.passOn(
        way,
        Codec.typeOf(getClass()) + " " + group + " " + claimant,
        Codec.encode(asBetween(link)));
  }

  @Override
  default Urgency urgency() {
    return Urgency.ROUTINE;
  }

  /**
   * First in every stream, and again after much news: where I see you, and a digest of my
   * revocations, which is empty if I have none.
   */
  record Preamble(Address seenAt, byte[] revocations) implements NodeFrame {
    @Override
    public void write(Writer out) {
      out.address(seenAt).blob(revocations);
    }
  }

  /** Begin your stream, if you have not, so that I get your {@link Preamble} (R7). */
  record AskDigest() implements NodeFrame {
    @Override
    public void write(Writer out) {}
  }

  /** Your digest of revocations is not mine. I have that many, and this is a sketch of them. */
  record Compare(int count, long salt, byte[] sketch) implements NodeFrame {
    @Override
    public void write(Writer out) {
      out.number(count).id(salt).blob(sketch);
    }

    @Override
    public Urgency urgency() {
      return Urgency.EXPRESS;
    }
  }

  /** Signed revocations, unasked or in answer to a {@link Compare}. */
  record Revoked(Why why, List<byte[]> statements) implements NodeFrame {
    /** About as many as fit in a frame. */
    static final int MAX_STATEMENTS = 8192;

    /** Why these were sent. */
    public enum Why {
      NEWS,
      ALL_YOU_LACK,
      SKETCH_TOO_SMALL,
      /** With no statements, once for each digest: it no longer holds any frame of yours back. */
      DIGEST_SETTLED
    }

    @Override
    public void write(Writer out) {
      out.number(Codec.codeOf(why)).list(statements, (statement, w) -> w.blob(statement));
    }

    @Override
    public Urgency urgency() {
      return Urgency.EXPRESS;
    }
  }

  /**
   * The backbone's root as I know it, its latest pulse, and whether you are my way to it.
   *
   * @param standing to a child: no new pulses come this way, and I will say if the root is lost
   *     (M3)
   */
  record Beacon(long root, long pulse, boolean toParent, boolean standing) implements NodeFrame {
    private static final int TO_PARENT = 1;
    private static final int STANDING = 2;
    private static final int MAX_FLAGS = TO_PARENT | STANDING;

    public Beacon(long root, long pulse, boolean toParent) {
      this(root, pulse, toParent, false);
    }

    private Beacon(long root, long pulse, int flags) {
      this(root, pulse, (flags & TO_PARENT) != 0, (flags & STANDING) != 0);
    }

    @Override
    public void write(Writer out) {
      out.id(root).number(pulse).number((toParent ? TO_PARENT : 0) | (standing ? STANDING : 0));
    }
  }

  /**
   * A few of my other neighbours, whom you can turn to if I am lost (D7). With none, it asks for
   * some.
   */
  record Introduction(List<Contact> others) implements NodeFrame {
    public static final int MAX_OTHERS = 4;

    @Override
    public NodeFrame withoutSites() {
      return new Introduction(NodeFrame.withoutSites(others));
    }

    @Override
    public void write(Writer out) {
      out.list(others, Contact::write);
    }
  }

  /** The fleet key, for a device that has grants and no pass (D11). */
  record SharedKey(byte[] encoded) implements NodeFrame {
    @Override
    public void write(Writer out) {
      out.blob(encoded);
    }
  }

  /** This node watches other sites for mine (M2). */
  record Sentry(Contact sentry) implements NodeFrame {
    @Override
    public NodeFrame withoutSites() {
      return new Sentry(sentry.withoutSite());
    }

    @Override
    public void write(Writer out) {
      sentry.write(out);
    }
  }

  /** To my site's sentry: watch me, and these sentries of other sites (M2). */
  record WatchSites(List<Contact> sentries) implements NodeFrame {
    /** Links to further sites do not lie dormant. */
    public static final int MOST = 256;

    @Override
    public NodeFrame withoutSites() {
      return new WatchSites(NodeFrame.withoutSites(sentries));
    }

    @Override
    public void write(Writer out) {
      out.list(sentries, Contact::write);
    }
  }

  /** That sentry is within my reach, or is me, and these are within its own (M2). */
  record InReach(String sentry, List<String> names) implements NodeFrame {
    /** Links to further devices do not lie dormant. */
    public static final int MOST = 256;

    @Override
    public void write(Writer out) {
      out.text(sentry).list(names, (name, w) -> w.text(name));
    }
  }

  /** Whether I take you for a node of my site, though the round trip does not show it (D12). */
  record Nearness(Vote vote) implements NodeFrame {
    /** What the sender has found. */
    public enum Vote {
      FAR,
      NEAR,

      /** Some link of our site that was only guessed to be near is a bottleneck. */
      GUESSED_WRONG
    }

    @Override
    public void write(Writer out) {
      out.number(Codec.codeOf(vote));
    }
  }

  /** Between near peers: what I call our site, since which election, and whether for long (D5). */
  record SiteName(long term, boolean settled, String name) implements NodeFrame {
    @Override
    public NodeFrame withoutSites() {
      return new SiteName(term, settled, "");
    }

    @Override
    public void write(Writer out) {
      out.number(term).flag(settled).text(name);
    }
  }

  /**
   * Between near peers: the latest finding on our uplink (D6).
   *
   * @param capacity in bytes a second
   * @param calmUs how long ago it was last congested
   */
  record UplinkNews(long version, long capacity, long calmUs, long expected) implements NodeFrame {
    /** From a site in which nobody has tried the uplink with packet trains (L18). */
    public UplinkNews(long version, long capacity, long calmUs) {
      this(version, capacity, calmUs, 0);
    }

    @Override
    public void write(Writer out) {
      out.number(version).number(capacity).number(calmUs).number(expected);
    }
  }

  /** Between near peers: a machine of our site froze for that long, until that long ago (D6). */
  record OutageNews(long lengthUs, long ageUs) implements NodeFrame {
    @Override
    public void write(Writer out) {
      out.number(lengthUs).number(ageUs);
    }
  }

  /**
   * Up the backbone: this node heads a tree of that group. One that insists goes all the way.
   *
   * @param way a mark for each node that it came through before its sender, the latest first (V15)
   * @param standing whether it will not be repeated for an hour (M4)
   */
  record Claim(String group, Contact claimant, boolean insist, List<Integer> way, boolean standing)
      implements NodeFrame {
    /** A relay is told a pseudonym, which is longer than any name (D11). */
    static final int MAX_GROUP_BYTES = 120;

    private static final int INSIST = 1;
    private static final int STANDING = 2;
    private static final int MAX_WAY = 6;
    private static final int MAX_MARK = (1 << 14) - 1;

    /** The sender's own. */
    public Claim(String group, Contact claimant, boolean insist) {
      this(group, claimant, insist, List.of());
    }

    public Claim(String group, Contact claimant, boolean insist, List<Integer> way) {
      this(group, claimant, insist, way, false);
    }

    public Claim asStanding() {
      return new Claim(group, claimant, insist, way, true);
    }

    public Claim passedBy(Link from) {
      Stream<Integer> longer = Stream.concat(Stream.of(markOf(from)), way.stream());
      return new Claim(group, claimant, insist, longer.limit(MAX_WAY).toList(), standing);
    }

    public Claim naming(String other) {
      return new Claim(other, claimant, insist, way, standing);
    }

    public static int markOf(Link link) {
      return (int) (Rank.ofNode(link.name()) & MAX_MARK);
    }

    @Override
    public NodeFrame withoutSites() {
      return new Claim(group, claimant.withoutSite(), insist, way, standing);
    }

    @Override
    public void write(Writer out) {
      claimant.write(out.text(group));
      out.number((insist ? INSIST : 0) | (standing ? STANDING : 0))
          .list(way, (mark, w) -> w.number(mark));
    }

    static Claim read(Reader in) {
      String group = in.text(MAX_GROUP_BYTES);
      Contact claimant = Contact.read(in);
      int flags = in.upTo(INSIST | STANDING);
      List<Integer> way = in.list(MAX_WAY, r -> r.upTo(MAX_MARK));
      return new Claim(group, claimant, (flags & INSIST) != 0, way, (flags & STANDING) != 0);
    }
  }

  /** Back down the way that a claim came: these have claimed the same group. */
  record Referral(String group, String claimant, List<Contact> rivals) implements NodeFrame {
    public static final int MAX_RIVALS = 4;

    public Referral naming(String other) {
      return new Referral(other, claimant, rivals);
    }

    @Override
    public NodeFrame withoutSites() {
      return new Referral(group, claimant, NodeFrame.withoutSites(rivals));
    }

    @Override
    public void write(Writer out) {
      out.text(group).text(claimant).list(rivals, Contact::write);
    }
  }
}

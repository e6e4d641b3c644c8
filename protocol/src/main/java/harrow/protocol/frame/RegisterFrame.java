package harrow.protocol.frame;

import harrow.protocol.link.Urgency;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;

/**
 * Frames by which neighbours in a tree bring their registers into line (G5). Each says whether its
 * sender is <i>done</i>: it has passed on all that its side of the tree knows of absent devices.
 */
public sealed interface RegisterFrame extends Frame.ForGroup {
  static List<Kind> kinds() {
    return List.of(
        new Kind(6, Headcount.class, in -> new Headcount(in.text(), in.text(), in.blob())),
        new Kind(
            7,
            Sightings.class,
            in ->
                new Sightings(
                    in.text(), in.upTo(Integer.MAX_VALUE), in.list(Sightings.MOST, Reader::blob))),
        new Kind(
            8,
            Digest.class,
            in -> new Digest(in.text(), in.flag(), in.upTo(Integer.MAX_VALUE), in.blob())),
        new Kind(9, Summary.class, in -> new Summary(in.text(), in.blob())),
        new Kind(
            10,
            Listing.class,
            in -> new Listing(in.text(), in.flag(), in.list(MAX_FINGERPRINTS, Reader::id))),
        new Kind(
            11,
            Want.class,
            in -> new Want(in.text(), in.flag(), in.list(MAX_FINGERPRINTS, Reader::id))),
        new Kind(
            12,
            Updates.class,
            in -> new Updates(in.text(), in.flag(), in.list(Updates.MOST, Reader::blob))),
        new Kind(13, Inquiry.class, in -> new Inquiry(in.text(), in.id(), in.id())),
        new Kind(14, Attest.class, in -> new Attest(in.text(), in.id(), in.flag())),
        new Kind(
            15,
            Attestation.class,
            in ->
                new Attestation(
                    in.text(), in.id(), in.text(), in.raw(in.upTo(Attestation.SIGNATURE_BYTES)))));
  }

  /** Sixteen groups of the greatest size, and half a frame. */
  int MAX_FINGERPRINTS = 65_536;

  default boolean done() {
    return false;
  }

  @Override
  default Urgency urgency() {
    return Urgency.ROUTINE;
  }

  /** Opens a comparison: I hold so many registrations, with that digest. */
  record Digest(String group, boolean done, int count, byte[] digest) implements RegisterFrame {
    @Override
    public void write(Writer out) {
      out.flag(done).number(count).blob(digest);
    }
  }

  /** We differ. This is a sketch of my fingerprints. */
  record Summary(String group, byte[] sketch) implements RegisterFrame {
    @Override
    public void write(Writer out) {
      out.blob(sketch);
    }
  }

  /** These are all my fingerprints, since a sketch would be no shorter. */
  record Listing(String group, boolean done, List<Long> fingerprints) implements RegisterFrame {
    @Override
    public void write(Writer out) {
      out.flag(done).list(fingerprints, (fingerprint, w) -> w.id(fingerprint));
    }
  }

  /** Ends a comparison: send me these, and I will send what you lack. */
  record Want(String group, boolean done, List<Long> fingerprints) implements RegisterFrame {
    @Override
    public void write(Writer out) {
      out.flag(done).list(fingerprints, (fingerprint, w) -> w.id(fingerprint));
    }
  }

  /** To a member that is no neighbour: this is a digest of whom I miss from that roster (G10). */
  record Inquiry(String group, long roster, long absent) implements RegisterFrame {
    @Override
    public void write(Writer out) {
      out.id(roster).id(absent);
    }
  }

  /**
   * To a neighbour: once this hash is that of your view and of whom you miss, send me a signature
   * on it, your own or another member's (G12).
   */
  record Attest(String group, long list, boolean byAnother) implements RegisterFrame {
    @Override
    public void write(Writer out) {
      out.id(list).flag(byAnother);
    }
  }

  /** Answers an {@link Attest}. */
  record Attestation(String group, long list, String witness, byte[] signature)
      implements RegisterFrame {
    static final int SIGNATURE_BYTES = 64;

    @Override
    public void write(Writer out) {
      out.id(list).text(witness).blob(signature);
    }
  }

  /** Registrations that the receiver lacks. With none, it says only whether the sender is done. */
  record Updates(String group, boolean done, List<byte[]> registrations) implements RegisterFrame {
    public static final int MOST = 16;

    @Override
    public void write(Writer out) {
      out.flag(done).list(registrations, (registration, w) -> w.blob(registration));
    }
  }

  /**
   * I miss these devices, whose registrations you may never get from me (G13). Whoever is sent some
   * for the first time answers with a frame of this kind, to show that it takes them.
   *
   * @param belonging how many devices the sender knows to belong, in the view or not
   */
  record Sightings(String group, int belonging, List<byte[]> sightings) implements RegisterFrame {
    public static final int MOST = 16;

    @Override
    public void write(Writer out) {
      out.number(belonging).list(sightings, (sighting, w) -> w.blob(sighting));
    }
  }

  /**
   * A summary of whom a member knows to belong, while it has yet to name them all (G13).
   *
   * @param teller empty for the sender itself, or else a member that went before it had named them
   */
  record Headcount(String group, String teller, byte[] census) implements RegisterFrame {
    @Override
    public void write(Writer out) {
      out.text(teller).blob(census);
    }
  }
}

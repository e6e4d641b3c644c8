package harrow.protocol.frame;

import harrow.protocol.api.Address;
import harrow.protocol.link.Urgency;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Writer;
import java.util.List;

/** Frames between any two enrolled nodes, whatever their groups (D1 to D4, R1). */
public sealed interface NodeFrame extends Frame {
  @Override
  default Urgency urgency() {
    return Urgency.ROUTINE;
  }

  /** First in every stream, and again when there is news: where I see you, and who is revoked. */
  record Preamble(Address seenAt, List<byte[]> revocations) implements NodeFrame {
    /** About as many as fit in a frame. */
    static final int MAX_REVOCATIONS = 8192;

    @Override
    public void write(Writer out) {
      out.address(seenAt).list(revocations, (statement, w) -> w.blob(statement));
    }
  }

  /**
   * The backbone's root as I know it, its latest pulse, and whether you are my way to it. If you
   * are, the nodes are those of my subtree; if not, those of the whole backbone.
   */
  record Beacon(long root, long pulse, boolean toParent, int nodes) implements NodeFrame {
    @Override
    public void write(Writer out) {
      out.id(root).number(pulse).flag(toParent).number(nodes);
    }
  }

  /** Within a site: my link to that other site is in doubt, so look to yours. */
  record Warning(String site) implements NodeFrame {
    @Override
    public void write(Writer out) {
      out.text(site);
    }
  }

  /** Up the backbone: this node heads a tree of that group. One that insists goes all the way. */
  record Claim(String group, Contact claimant, boolean insist) implements NodeFrame {
    @Override
    public void write(Writer out) {
      claimant.write(out.text(group));
      out.flag(insist);
    }
  }

  /** Back down the way that a claim came: these have claimed the same group. */
  record Referral(String group, String claimant, List<Contact> rivals) implements NodeFrame {
    public static final int MAX_RIVALS = 4;

    @Override
    public void write(Writer out) {
      out.text(group).text(claimant).list(rivals, Contact::write);
    }
  }
}

package harrow.protocol.frame;

import harrow.protocol.link.Urgency;
import harrow.protocol.station.CredentialName;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;

/** Frames about devices, which two nodes may exchange without sharing a tree. */
public sealed interface DeviceFrame extends Frame {
  static List<Kind> kinds() {
    return List.of(
        new Kind(0, Ask.class, in -> new Ask(in.list(Ask.MOST, CredentialName::read))),
        new Kind(1, Give.class, in -> new Give(in.list(Give.MOST, Reader::blob))),
        new Kind(2, Resign.class, in -> new Resign(in.text(), in.blob())),
        new Kind(3, Noted.class, in -> new Noted(in.text(), in.blob(), in.number())),
        new Kind(4, Challenge.class, in -> new Challenge(in.text(), in.id())),
        new Kind(5, StillGone.class, in -> new StillGone(in.text(), in.id())),
        new Kind(6, Widened.class, in -> new Widened(in.blob())),
        new Kind(7, Since.class, in -> new Since(in.text(), in.flag(), in.number())));
  }

  @Override
  default Urgency urgency() {
    return Urgency.ROUTINE;
  }

  /** Send me these credentials, now or as soon as you have them (G2). */
  record Ask(List<CredentialName> credentials) implements DeviceFrame {
    public static final int MOST = 128;

    @Override
    public void write(Writer out) {
      out.list(credentials, CredentialName::write);
    }
  }

  /** The sender's signed leave of that group, or its join under a new credential (G8). */
  record Resign(String group, byte[] registration) implements DeviceFrame {
    @Override
    public void write(Writer out) {
      out.text(group).blob(registration);
    }
  }

  /**
   * A member's answer to that: the receiver's registration, as it now stands there.
   *
   * @param heldMs for how long at least the member has held it
   */
  record Noted(String group, byte[] registration, long heldMs) implements DeviceFrame {
    @Override
    public void write(Writer out) {
      out.text(group).blob(registration).number(heldMs);
    }
  }

  /** A view of that group has listed you as if you had joined since your leave. Have you (G9)? */
  record Challenge(String group, long nonce) implements DeviceFrame {
    @Override
    public void write(Writer out) {
      out.text(group).id(nonce);
    }
  }

  /** The answer of a device that does not belong. Any other stays silent. */
  record StillGone(String group, long nonce) implements DeviceFrame {
    @Override
    public void write(Writer out) {
      out.text(group).id(nonce);
    }
  }

  /** The sender has taken this credential since the handshake (G11), or had it before (G17). */
  record Widened(byte[] credential) implements DeviceFrame {
    @Override
    public void write(Writer out) {
      out.blob(credential);
    }
  }

  /** For how long have you known that I belong to that group? Or the answer to that (G18). */
  record Since(String group, boolean isAnswer, long knownMs) implements DeviceFrame {
    @Override
    public void write(Writer out) {
      out.text(group).flag(isAnswer).number(knownMs);
    }
  }

  /** Credentials that were asked for. */
  record Give(List<byte[]> credentials) implements DeviceFrame {
    public static final int MOST = 32;

    @Override
    public void write(Writer out) {
      out.list(credentials, (credential, w) -> w.blob(credential));
    }
  }
}

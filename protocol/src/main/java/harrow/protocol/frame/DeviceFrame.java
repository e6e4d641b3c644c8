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
        new Kind(1, Give.class, in -> new Give(in.list(Give.MOST, Reader::blob))));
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

  /** Credentials that were asked for. */
  record Give(List<byte[]> credentials) implements DeviceFrame {
    public static final int MOST = 32;

    @Override
    public void write(Writer out) {
      out.list(credentials, (credential, w) -> w.blob(credential));
    }
  }
}

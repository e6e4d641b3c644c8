package harrow.protocol.frame;

import harrow.crypto.Credential;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Urgency;
import harrow.protocol.wire.Writer;

/** What one node says to another over a link. {@link Codec} lists every kind. */
public sealed interface Frame
    permits Frame.ForGroup, DeviceFrame, StreamFrame, NodeFrame, StoreFrame {
  /** A frame that names a group, and is heard only from a peer that was granted it. */
  sealed interface ForGroup extends Frame
      permits TreeFrame, LoadFrame, RollCallFrame, RegisterFrame, LeaveFrame {
    String group();
  }

  /** Writes the fields, bar the group's name. */
  void write(Writer out);

  Urgency urgency();

  default void sendTo(Channel link) {
    // D11: a relay could name itself as a rival, to be greeted in a group's name.
    boolean leaks =
        this instanceof ForGroup
            && link.credential() instanceof Credential peer
            && peer.grants().isEmpty();
    if (!leaks && !(link.isFlooded() && isHint())) {
      link.send(Codec.encode(this), urgency());
    }
  }

  /** V15: a hint is repeated for as long as it matters, so one may be dropped. */
  private boolean isHint() {
    return this instanceof TreeFrame.Hello
        || this instanceof TreeFrame.Sighted
        || this instanceof TreeFrame.Latecomer
        || this instanceof TreeFrame.Seek
        || this instanceof TreeFrame.Check
        || this instanceof LoadFrame;
  }
}

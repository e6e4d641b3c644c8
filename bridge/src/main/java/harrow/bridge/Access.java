package harrow.bridge;

import harrow.serving.Tls;
import java.util.Optional;

/** How clients get in. It can be replaced while the bridge runs. */
public record Access(Passwords passwords, Optional<Tls> tls) {
  /** Lets everyone in, unencrypted. */
  public static final Access OPEN = new Access(Passwords.NONE, Optional.empty());
}

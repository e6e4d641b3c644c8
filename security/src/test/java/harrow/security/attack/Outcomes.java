package harrow.security.attack;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import harrow.security.mesh.Host;
import java.util.List;

/** Promise 4, among members that all stay up. */
final class Outcomes {
  private Outcomes() {}

  /** The sender's one send has an outcome, and whoever that vouches for has delivered it. */
  static void assertTrue(Host sender, String text, List<Host> members) {
    assertThat(sender.results()).hasSize(1);
    Result result = sender.results().getFirst();
    for (Host member : members) {
      if (result instanceof Result.Stable
          || (result instanceof Result.Partial partial
              && partial.missing().stream().noneMatch(label -> label.startsWith(member + "/")))) {
        assertThat(member.heard())
            .as("%s was told %s, but %s delivered", sender, result, member)
            .contains(sender + ": " + text);
      }
    }
  }
}

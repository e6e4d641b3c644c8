package harrow.protocol.kept;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Belonging;
import harrow.testing.OpenBug;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class VisitorsTest {
  /** A build of the store's format 2 waits for a receipt from every name on the list. */
  @Test
  @OpenBug(id = "B786", failsWith = "whom an earlier build waits for")
  void anEarlierBuildWaitsForNoVisitor() {
    Entropy entropy = Entropy.seeded(1);
    var author = CertificateAuthority.create(entropy).issue("ana", List.of("ops"), entropy);
    var present = new TreeMap<>(Map.of("visitor", new Belonging.Present(100, "", null)));
    Recipients list =
        Recipients.of(new Belonging(Map.of(), Set.of(), present), author.credential());

    assertThat(list.isVisitor("visitor")).isTrue();
    assertThat(list.names()).as("whom an earlier build waits for").containsExactly("ana");
  }
}

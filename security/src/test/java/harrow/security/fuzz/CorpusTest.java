package harrow.security.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.bridge.MqttFuzzer;
import harrow.cli.archive.ArchiveFuzzer;
import harrow.node.socket.SocketFuzzer;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Frame;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.security.mesh.Fields;
import harrow.tak.TakFuzzer;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays what the fuzzers found worth keeping, and every input that once broke something. */
class CorpusTest {
  @ParameterizedTest
  @ValueSource(
      classes = {
        DatagramFuzzer.class, PacketFuzzer.class, FrameFuzzer.class, MemberFuzzer.class,
        CredentialFuzzer.class, FileFuzzer.class, StateFuzzer.class, SocketFuzzer.class,
        MqttFuzzer.class, StoreFuzzer.class, RouteFuzzer.class, TakFuzzer.class,
        ArchiveFuzzer.class
      })
  void survivesItsCorpus(Class<?> fuzzer) throws Exception {
    Method target = fuzzer.getMethod("fuzzerTestOneInput", byte[].class);
    List<String> inputs = Files.readAllLines(Path.of("corpus", fuzzer.getSimpleName()));
    assertThat(inputs).isNotEmpty();
    for (String line : inputs) {
      try {
        target.invoke(null, (Object) Base64.getDecoder().decode(line.split(" ")[0]));
      } catch (InvocationTargetException e) {
        throw new AssertionError("on the input " + line, e.getCause());
      }
    }
  }

  /** A new kind of frame fails this until a sound one has been added to the corpus. */
  @Test
  void theFrameFuzzerStartsFromEveryKind() throws Exception {
    Set<Class<?>> reached = new HashSet<>();
    for (String line : Files.readAllLines(Path.of("corpus", "FrameFuzzer"))) {
      try {
        reached.add(
            Codec.decode(new Reader(Base64.getDecoder().decode(line.split(" ")[0]))).getClass());
      } catch (MalformedException _) {
        // Most of a corpus is malformed.
      }
    }
    assertThat(reached).containsAll(Fields.recordsOf(Frame.class));
  }
}

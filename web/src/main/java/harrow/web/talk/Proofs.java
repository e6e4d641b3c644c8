package harrow.web.talk;

import harrow.client.Keeping;
import harrow.client.KeptMessage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;

/** Takes back the proof of the kept lines that were shown before their device was revoked. */
final class Proofs {
  private final String group;
  private final Transcript transcript;
  private final Keeping keeping;
  private final Executor thread;
  private Map<String, Integer> revokedUpTo = Map.of();

  Proofs(String group, Transcript transcript, Keeping keeping, Executor thread) {
    this.group = group;
    this.transcript = transcript;
    this.keeping = keeping;
    this.thread = thread;
  }

  /** A line names its device and not its credential, so the node says which are a successor's. */
  void review(Map<String, Integer> latest) {
    if (latest.equals(revokedUpTo)) {
      return;
    }
    Map<String, Integer> before = revokedUpTo;
    revokedUpTo = latest;
    List<Entry> doubtful =
        transcript
            .entries()
            .filter(line -> line.fields.has("kept") && line.isProved())
            .filter(line -> !Objects.equals(latest.get(line.device()), before.get(line.device())))
            .toList();
    doubtful.forEach(line -> setProved(line, false));
    if (!doubtful.isEmpty()) {
      var _ = keeping.log(group, logged -> thread.execute(() -> restore(logged, latest)));
    }
  }

  private void restore(KeptMessage logged, Map<String, Integer> asOf) {
    if (logged.proved()
        && Objects.equals(asOf.get(logged.from()), revokedUpTo.get(logged.from()))
        && transcript.find(logged.id()) instanceof Entry line
        && !line.isProved()
        && line.saysTheSameAs(Entry.line(logged))) {
      setProved(line, true);
    }
  }

  private void setProved(Entry line, boolean proved) {
    line.fields.put("proved", proved);
    transcript.changed(line);
  }
}

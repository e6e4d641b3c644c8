package harrow.hunt;

import static harrow.hunt.World.GROUP;

import harrow.node.clients.KeptNotice;
import harrow.node.clients.KeptRequest;
import harrow.protocol.api.Payload;
import harrow.store.PostReader;
import harrow.store.kept.MessageId;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Lists what a node holds, and downloads each file. */
final class Auditor extends Client {
  private record Download(MessageId id, ByteArrayOutputStream bytes) {}

  private final long askedUs;
  private final Set<String> listed = new LinkedHashSet<>();
  private final Set<String> inConflict = new LinkedHashSet<>();
  private final Map<String, Download> downloads = new HashMap<>();

  private Auditor(Machine machine) {
    super(machine);
    askedUs = machine.world.nowUs();
  }

  static void visit(Machine machine) {
    if (machine.programs.areAttached() && machine.disk.works()) {
      new Auditor(machine).ask(new KeptRequest.Log(GROUP, "log"));
    }
  }

  @Override
  void hear(String ref, KeptNotice.News news) {
    switch (news) {
      case KeptNotice.Told(PostReader.Message message) -> {
        String label = labelOf(message.post().body().payload());
        listed.add(label);
        if (!message.conflicts().isEmpty()) {
          inConflict.add(label);
        }
        if (message.post().body().file() != null) {
          downloads.put(label, new Download(message.id(), new ByteArrayOutputStream()));
          askSoon(new KeptRequest.Download(GROUP, label, message.id(), 0));
        }
      }
      case KeptNotice.End _ -> note(new Fact.Listed(askedUs, listed, inConflict));
      case KeptNotice.Downloaded(PostReader.Slice slice) -> take(ref, slice);
      default -> {}
    }
  }

  private void take(String label, PostReader.Slice slice) {
    Download download = downloads.get(label);
    download.bytes.writeBytes(slice.bytes());
    if (slice.bytes().length == 0) {
      note(new Fact.Downloaded(askedUs, label, false));
    } else if (slice.nextPart() < slice.file().parts()) {
      askSoon(new KeptRequest.Download(GROUP, label, download.id, slice.nextPart()));
    } else {
      String content = labelOf(new Payload(download.bytes.toByteArray(), false));
      note(
          content.equals(label)
              ? new Fact.Downloaded(askedUs, label, true)
              : new Fact.Garbled(label));
    }
  }
}

package harrow.bridge;

import harrow.client.Payload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The form as JSON of a message in a {@link SavedSession}.
 *
 * @param envelope empty if it has a place among the {@link SharedPayloads}
 */
record SavedMessage(
    String group,
    byte[] envelope,
    int place,
    long sinceMs,
    int qos,
    boolean retain,
    int packetId,
    boolean released) {
  private static final Envelope.Id NO_ID = new Envelope.Id("saved", 0);

  static byte[] wrap(Publication publication) {
    return Envelope.wrap(publication, NO_ID, 0).bytes();
  }

  static List<SavedMessage> of(List<Inbox.Owed> messages, SharedPayloads payloads) {
    return messages.stream().map(each -> of(each, payloads)).toList();
  }

  private static SavedMessage of(Inbox.Owed owed, SharedPayloads payloads) {
    Publication publication = owed.dated().publication();
    int place = payloads.placeOf(publication);
    return new SavedMessage(
        publication.group(),
        place == SharedPayloads.UNSHARED ? wrap(publication) : new byte[0],
        place,
        owed.dated().sinceMs(),
        owed.qos(),
        owed.retain(),
        owed.packetId(),
        owed.released());
  }

  boolean isShared() {
    return place != SharedPayloads.UNSHARED;
  }

  /**
   * @param known the publications that were read before it, by their groups and envelopes
   */
  Inbox.Owed read(List<byte[]> shared, Map<List<?>, Publication> known, long shiftMs) {
    byte[] bytes = isShared() ? shared.get(place) : envelope;
    Publication publication =
        known.computeIfAbsent(
            List.of(group, ByteBuffer.wrap(bytes)),
            _ -> Envelope.unwrap(group, Payload.of(bytes)).publication());
    return new Inbox.Owed(
        new Dated(publication, sinceMs + shiftMs),
        Math.clamp(qos, 1, 2),
        retain,
        packetId,
        released,
        Optional.empty());
  }
}

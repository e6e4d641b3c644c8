package harrow.bridge;

import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** The messages that several sessions of one save hold. They are written once, in a file apart. */
final class SharedPayloads {
  static final String SUFFIX = ".payloads";
  static final int UNSHARED = -1;

  /** Finds the envelopes in a file of that name. */
  interface Source {
    List<byte[]> read(String name) throws IOException;
  }

  private final String name = UUID.randomUUID() + SUFFIX;
  private final Map<Publication, Integer> places = new LinkedHashMap<>();

  SharedPayloads(List<SavedSession> sessions) {
    Set<Publication> seen = new HashSet<>();
    sessions.stream()
        .flatMap(SharedPayloads::publicationsOf)
        .filter(publication -> !seen.add(publication))
        .forEach(publication -> places.putIfAbsent(publication, places.size()));
  }

  private static Stream<Publication> publicationsOf(SavedSession session) {
    return session.messages().map(owed -> owed.dated().publication());
  }

  boolean isNeededBy(SavedSession session) {
    return publicationsOf(session).anyMatch(places::containsKey);
  }

  String name() {
    return name;
  }

  boolean isEmpty() {
    return places.isEmpty();
  }

  int placeOf(Publication publication) {
    return places.getOrDefault(publication, UNSHARED);
  }

  byte[] encode() throws IOException {
    return SavedSession.JSON.writeValueAsBytes(
        places.keySet().stream().map(SavedMessage::wrap).toList());
  }

  static List<byte[]> decode(byte[] bytes) throws IOException {
    List<byte[]> envelopes = SavedSession.JSON.readerForListOf(byte[].class).readValue(bytes);
    if (envelopes == null || envelopes.contains(null)) {
      throw new IOException("its shared payloads are damaged");
    }
    return envelopes;
  }
}

package harrow.node.socket;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Notice;
import harrow.node.clients.Outlet;
import harrow.node.clients.Session;
import harrow.node.clients.Switchboard;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Protocol;
import harrow.security.fuzz.InlineStore;
import harrow.security.fuzz.ScratchStorage;
import harrow.security.mesh.Mesh;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A client's bytes, through a whole node and back. Every line of the answer must be an event. */
public final class SocketFuzzer implements Outlet, Lines.Sink {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Identity IDENTITY = new Mesh(1).enrol("ana", "ops*");
  private static final Address LISTEN = Address.v4(1, 7400);

  private static final ScratchStorage DISK = new ScratchStorage(IDENTITY);

  private final ByteArrayOutputStream answer = new ByteArrayOutputStream();
  private final NoticeWriter writer = new NoticeWriter(new Self("ana", LISTEN, "", List.of()));
  private final Switchboard switchboard = new Switchboard(SocketFuzzer::engine);
  private final Session session = switchboard.connect(this);
  private long nowUs;

  private SocketFuzzer() throws IOException {
    DISK.reset(() -> nowUs);
    switchboard.useStore(new InlineStore(IDENTITY, DISK), IDENTITY.authority(), Entropy.seeded(1));
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    new SocketFuzzer().play(input);
  }

  private void play(byte[] input) throws IOException {
    ReadableByteChannel channel = Channels.newChannel(new ByteArrayInputStream(input));
    Lines lines = new Lines(new Budget(), this);
    tell(new Notice.Hello(0));
    do {
      lines.serve(() -> true);
      switchboard.advance(nowUs += SECOND);
    } while (lines.read(channel));
    cut(input, input.length, "too long");
    switchboard.disconnect(nowUs, session);
    switchboard.advance(nowUs + SECOND);
    for (String line : answer.toString(UTF_8).split("\n")) {
      if (!JSON.readTree(line).has("event")) {
        throw new AssertionError(line);
      }
    }
  }

  @Override
  public void cut(byte[] start, int length, String reason) {
    tell(RequestParser.cutShort(start, length, reason));
  }

  @Override
  public void line(byte[] line, int offset, int length) {
    checkShortCut(line, offset, length);
    try {
      switchboard.handle(nowUs, session, RequestParser.parse(line, offset, length));
    } catch (BadRequest bad) {
      tell(bad.answer());
    }
    // The length of a line decides whether the node has time to act before the next.
    switchboard.advance(nowUs += length % 2 * 100 * MS);
  }

  /** Whatever is read without Jackson, Jackson must read alike. */
  private static void checkShortCut(byte[] line, int offset, int length) {
    Map<String, Object> fields = new HashMap<>();
    if (!new PlainFields(line, offset, length).readInto(fields)) {
      return;
    }
    fields.replaceAll((_, value) -> value instanceof PlainFields.Ascii(String text) ? text : value);
    try {
      if (!fields.equals(JSON.readValue(line, offset, length, Map.class))) {
        throw new AssertionError("misread as " + fields);
      }
    } catch (IOException notJson) {
      throw new AssertionError("taken for " + fields, notJson);
    }
  }

  @Override
  public void tell(Notice notice) {
    try {
      answer.write(writer.lineOf(notice));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long backlogBytes() {
    return 0;
  }

  private static Protocol engine(Consumer<Event> events) {
    Effects effects =
        new Effects() {
          @Override
          public void transmit(Address to, byte[] datagram, int length) {}

          @Override
          public void emit(Event event) {
            events.accept(event);
          }

          @Override
          public void remember(Memory memory) {}
        };
    Engine.Settings settings = new Engine.Settings(IDENTITY, LISTEN, "", List.of(), List.of());
    return new Engine(settings, Memory.EMPTY, Entropy.seeded(1), effects, 0);
  }
}

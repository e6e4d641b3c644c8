package harrow.tak;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.tak.Cot.Kind;
import harrow.tak.CotParser.Malformed;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * A TAK client's bytes, and the same as a member's payload. Whatever passes must reach other
 * clients as one event that a strict reader takes, and that means the same.
 */
public final class TakFuzzer {
  private static final XMLInputFactory STRICT = CotParser.factory(true);

  /** Few random streams are well-formed, so the input's lines also fill the places in this. */
  private static final String FORM =
      "<event uid='%s' type='%s' %s time='2001-01-01T00:00:00Z' stale='2001-01-01T00:01:00Z'><point/>%s</event>";

  private TakFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) throws Malformed, XMLStreamException {
    String text = new String(input, ISO_8859_1);
    Object[] places = Arrays.copyOf((text + "\n\n\n").split("\n", 4), 4, Object[].class);
    for (byte[] stream : List.of(input, FORM.formatted(places).getBytes(ISO_8859_1))) {
      List<String> frames = framesOf(stream, Cot.MAX_BYTES);
      check(
          frames.equals(framesOf(stream, 1 + input.length % 13)),
          "the frames depend on the packets");
      take(stream);
      for (String frame : frames) {
        take(frame.getBytes(ISO_8859_1));
      }
    }
  }

  private static void take(byte[] bytes) throws Malformed, XMLStreamException {
    Cot event;
    try {
      event = CotParser.parse(bytes);
    } catch (Malformed _) {
      return;
    }
    if (!List.of(Kind.PING, Kind.CONTROL, Kind.ADDRESSED).contains(event.kind())) {
      check(parse(event.xml().toString()).equals(event), "another site reads another event");
      Cot given = asGiven(event.shown().toString());
      check(
          given.kind() == event.kind() && given.uid().equals(event.uid()),
          "it means something else");
      check(given.shown().equals(event.shown()), "it still needs mending");
      check(
          asGiven(OwnEvents.deletion(event.uid())).uid().equals(event.uid()),
          "its deletion misses it");
      check(
          asGiven(OwnEvents.notice(event.uid())).kind() == Kind.CHAT, "a notice of it is no chat");
    }
  }

  private static Cot asGiven(String xml) throws Malformed, XMLStreamException {
    check(
        xml.indexOf(Cot.END) == xml.length() - Cot.END.length(), "a client would cut it elsewhere");
    for (XMLStreamReader reader = STRICT.createXMLStreamReader(new StringReader(xml));
        reader.hasNext(); ) {
      reader.next();
    }
    return parse(xml);
  }

  private static Cot parse(String xml) throws Malformed {
    return CotParser.parse(xml.getBytes(UTF_8));
  }

  private static List<String> framesOf(byte[] stream, int packetBytes) {
    EmbeddedChannel channel = new EmbeddedChannel(new EventFrames());
    for (int at = 0; at < stream.length; at += packetBytes) {
      channel.writeInbound(
          Unpooled.copiedBuffer(stream, at, Math.min(packetBytes, stream.length - at)));
    }
    List<String> frames = new ArrayList<>();
    while (channel.readInbound() instanceof ByteBuf frame) {
      frames.add(new String(ByteBufUtil.getBytes(frame), ISO_8859_1));
      frame.release();
    }
    channel.finishAndReleaseAll();
    return frames;
  }

  private static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}

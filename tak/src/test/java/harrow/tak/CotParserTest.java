package harrow.tak;

import static harrow.tak.Events.parse;
import static harrow.tak.Events.xml;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.tak.Cot.Kind;
import harrow.tak.CotParser.Malformed;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CotParserTest {
  private static final String MARKER = xml("ford", "a-h-G", "h-e", "");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          POSITION  | a-f-G-U-C   | m-g | <x:plugin/>
          POSITION  | a-f-G-U-C   | h-e | <contact endpoint='*:-1:stcp'/>
          POSITION  | b-m-p-s-p-i | h-e | <link uid='me'/>
          MARKER    | a-h-G       | m-g | <archive/>
          MARKER    | a-h-G       | h-e | <contact callsign='tank'/>
          MARKER    | u-d-f       | m-g | <marti><dest callsign='All Streaming'/></marti>
          DELETION  | t-x-d-d     | m-g | <link uid='ford'/>
          CHAT      | b-t-f       | h-e | <__chat id='All Chat Rooms'/><remarks to='All Chat Rooms'/>
          ADDRESSED | b-t-f       | h-e | <__chat id='Cyan' chatroom='All Chat Rooms'/>
          ADDRESSED | b-t-f       | h-e | <__chat chatroom='maria'/>
          CHAT      | b-t-f       | h-e | <__chat id='All Chat Rooms' chatroom='Загальний чат'/>
          ADDRESSED | b-t-f       | h-e | <remarks x:to='All Chat Rooms' to='maria'/>
          ALERT     | b-a-o-tbl   | h-e | <emergency type='911 Alert'/>
          ALERT     | b-a-o-can   | h-e | <emergency cancel='true'/>
          ALERT     | b-a-g       | h-e | <emergency type='Geo-fence Breached'/>
          MARKER    | b-a-g       | h-e | <x/>
          ADDRESSED | b-t-f       | h-e | <__chat><chatgrp id='maria' uid0='me' uid1='maria'/></__chat>
          ADDRESSED | b-t-f       | h-e | <remarks to='maria'/>
          ADDRESSED | a-f-G-U-C   | m-g | <marti><dest callsign='All Streaming'/><dest uid='maria'/></marti>
          ADDRESSED | a-h-G       | h-e | <marti><dest callsign='All Streaming' uid='maria'/></marti>
          ADDRESSED | t-x-d-d     | m-g | <marti><dest mission='night'/></marti>
          CONTROL   | b-t-f-r     | m-g | <marti><dest callsign='maria'/></marti>
          CONTROL   | t-x-takp-q  | m-g | <TakControl/>
          PING      | t-x-c-t     | m-g | <x/>
          """)
  void eachEventHasItsKind(Kind kind, String type, String how, String detail) throws Malformed {
    assertThat(parse(xml("u", type, how, detail)).kind()).isEqualTo(kind);
  }

  @Test
  void itLosesOnlyItsPrologAndLastsByItsSendersClock() throws Malformed {
    assertThat(parse("\n<?xml version='1.0' encoding='UTF-8' standalone='yes'?>\n" + MARKER))
        .isEqualTo(new Cot(Kind.MARKER, "ford", Duration.ofMinutes(1), MARKER));
  }

  @ParameterizedTest
  @CsvSource({
    "ADDRESSED, GeoChat.me.maria.1",
    "ADDRESSED, GeoChat.10.0.0.1.maria.1",
    "CHAT, GeoChat.10.0.0.1.All Chat Rooms.1",
    "CHAT, GeoChat.1"
  })
  void aChatsUidMayNameItsRoom(Kind kind, String uid) throws Malformed {
    assertThat(parse(xml(uid, "b-t-f", "h-e", "<remarks/>")).kind()).isEqualTo(kind);
  }

  @Test
  void anAlertIsShownWithAStaleTimeThatLetsItStand() throws Malformed {
    String alert = xml(" stale=\"1\"", "b-a-o-tbl", "h-e", "<x stale='2'/>");
    Cot parsed = parse(alert);

    assertThat(parsed.lifetime()).hasDays(366);
    assertThat(parsed.xml()).hasToString(alert);
    assertThat(parsed.shown())
        .hasToString(alert.replace("2001-01-01T00:01:00Z", "2002-01-02T00:00:00.500Z"));
  }

  @Test
  void onlyPrefixesThatAreUndeclaredAreDeclaredForClients() throws Malformed {
    String loose = xml("u", "a-h-G", "h-e", "<x:plugin y:z='1' xml:lang='de'/>");
    assertThat(parse(loose).shown())
        .hasToString(
            loose.replace(
                "<event", "<event xmlns:x=\"urn:undeclared:x\" xmlns:y=\"urn:undeclared:y\""));
    String strict = xml("u", "a-h-G", "h-e", "<x:plugin xmlns:x='urn:x'/>");
    assertThat(parse(strict).shown()).hasToString(strict);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void anEventThatClosesItselfEndsThere(int pieceBytes) throws Malformed {
    String keepAlive =
        "<event a='/>' type='t-x-d-d' uid='takPong' time='%1$s' stale='%1$s' />"
            .formatted("2001-01-01T00:00:00Z");
    ByteBuf stream =
        Unpooled.copiedBuffer(
            "<?xml version='1.0'?>" + keepAlive + "\n" + MARKER + keepAlive, ISO_8859_1);
    EmbeddedChannel channel = new EmbeddedChannel(new EventFrames());
    while (stream.isReadable()) {
      channel.writeInbound(stream.readBytes(Math.min(pieceBytes, stream.readableBytes())));
    }
    List<Kind> kinds = new ArrayList<>();
    while (channel.readInbound() instanceof ByteBuf frame) {
      kinds.add(CotParser.parse(ByteBufUtil.getBytes(frame)).kind());
    }
    assertThat(kinds).containsExactly(Kind.CONTROL, Kind.MARKER, Kind.CONTROL);
  }

  @Test
  void theServersOwnEventsKeepTextAsText() throws Malformed {
    assertThat(parse(OwnEvents.deletion("\"<&</event>")).uid()).isEqualTo("\"<&</event>");
    assertThat(parse(OwnEvents.deletion("a\t\r\nb")).uid()).isEqualTo("a\t\r\nb");
    assertThat(parse(OwnEvents.notice("</event>")).kind()).isEqualTo(Kind.CHAT);
  }

  static List<String> malformed() {
    return List.of(
        "",
        "<event/>",
        "<!DOCTYPE event [<!ENTITY x 'y'>]>" + xml("&x;", "a-h-G", "h-e", ""),
        xml("&x;", "a-h-G", "h-e", ""),
        xml("", "a-h-G", "h-e", ""),
        xml("u".repeat(1025), "a-h-G", "h-e", ""),
        xml("u", "a-h-G", "h-e", "<![CDATA[" + MARKER + "]]>"),
        xml("u", "a-h-G", "h-e", "<open>"),
        xml("u", "a-h-G", "h-e", "\u00ff"),
        xml("u", "a-h-G", "h-e", "\0"),
        xml("u", "a-h-G", "h-e", "x".repeat(Cot.MAX_BYTES)),
        xml("u", "a-h-G", "h-e", "<a:b:c/>"),
        xml("u", "a-h-G", "h-e", "<a:b xmlns:a=''/>"),
        MARKER + MARKER,
        MARKER.replace("<point", "<dot"),
        MARKER.replace("2001-01-01T00:01:00Z", "soon"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource
  void malformed(String text) {
    assertThatThrownBy(() -> CotParser.parse(text.getBytes(ISO_8859_1)))
        .isInstanceOf(Malformed.class);
  }
}

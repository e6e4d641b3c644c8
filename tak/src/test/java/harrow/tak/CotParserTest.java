package harrow.tak;

import static harrow.tak.Events.parse;
import static harrow.tak.Events.xml;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.tak.Cot.Kind;
import harrow.tak.CotParser.Malformed;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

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
          ADDRESSED | b-t-f       | h-e | <__chat id='All Chat Rooms' chatroom='maria'/>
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

  @Test
  void theServersOwnEventsKeepTextAsText() throws Malformed {
    assertThat(parse(OwnEvents.deletion("\"<&</event>")).uid()).isEqualTo("\"<&</event>");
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

package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import harrow.node.clients.Notice;
import harrow.node.clients.Request;
import harrow.node.clients.StoreRequest;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.store.Stamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestParserTest {
  @Test
  void aSendHasDefaults() throws BadRequest {
    var send = (Request.Send) parse("{'op':'send','group':'g','ref':'r','text':'é😀'}");
    assertThat(send.payload().bytes()).isEqualTo("é😀".getBytes(UTF_8));
    assertThat(send.payload().text()).isTrue();
    assertThat(send.holdMs()).isEqualTo(30_000);
    assertThat(send.priority()).isEqualTo(Priority.NORMAL);
    assertThat(send.view()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"urgent, URGENT", "normal, NORMAL", "bulk, BULK"})
  void aSendTakesAPriorityAndAView(String word, Priority priority) throws BadRequest {
    String line = "{'op':'send','group':'g','ref':'r','text':'','view':'v','priority':'%s'}";
    var send = (Request.Send) parse(line.formatted(word));
    assertThat(send.priority()).isEqualTo(priority);
    assertThat(send.view()).isEqualTo("v");
  }

  @Test
  void hugeNumbersSaturate() throws BadRequest {
    var send =
        (Request.Send)
            parse("{'op':'send','group':'g','ref':'','data':'','hold_ms':99999999999999999999}");
    assertThat(send.holdMs()).isEqualTo(Integer.MAX_VALUE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          hello                                  | not JSON
          [1]                                    | JSON object
          {'op':'status'} {'op':'status'}        | one JSON object
          {'op':'status','op':'join'}            | twice
          {'op':'dance'}                         | join, leave, send
          {'op':'join','group':7}                | 'group'
          {'op':'join','group':'a b'}            | group's name
          {'op':'send','group':'g','text':'x'}   | 'ref'
          {'op':'join','group':'g','pasing':true} | no field 'pasing'
          {'op':'status','group':'g'}            | no field 'group'
          {'x':{'op':[1]},'op':'status'}         | no field 'x'
          {'op':'probe','address':'example.org'} | not an address
          """)
  void otherBadLinesGetAnError(String line, String reason) {
    assertThat(((Notice.Rejected) answer(line)).reason()).contains(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'hold_ms':1                  | either
          'text':'a','data':'YQ=='     | either
          'data':'!'                   | base64
          'text':'\\ud800'             | Unicode
          'text':'a','hold_ms':-1      | hold_ms
          'text':'a','min_members':1.5 | min_members
          'text':'a','priority':'high' | urgent, normal or bulk
          'text':'a','priority':1      | urgent, normal or bulk
          'text':'a','view':''         | 'view'
          'text':'a','view':7          | 'view'
          'text':'a','to':'ben'        | no field 'to'
          'text':'a','to':null         | no field 'to'
          'text':'a','min_member':3    | no field 'min_member'; its fields are ref, group, text
          'txt':'a'                    | no field 'txt'
          'text':'a','expiry_s':5      | no field 'expiry_s'
          'text':'a','key':'k'         | 'key' has no effect without 'keep_s'
          'text':'a','upload':'u'      | 'upload' has no effect without 'keep_s'
          'text':'','keep_s':9,'name':'f' | 'name' has no effect without 'upload'
          """)
  void aBadSendGetsItsOneOutcome(String fields, String reason) {
    var outcome = (Notice.Outcome) answer("{'op':'send','group':'g','ref':'r'," + fields + "}");
    assertThat(outcome.ref()).isEqualTo("r");
    assertThat(((Result.Refused) outcome.result()).reason()).contains(reason);
  }

  @Test
  void aFieldOfASendIsRefusedInAClaimAlthoughTheQuickReaderKnowsIt() {
    var outcome =
        (Notice.Outcome) answer("{'op':'claim','group':'g','ref':'r','text':'a','date_ms':1}");
    assertThat(((Result.Refused) outcome.result()).reason()).contains("no field 'date_ms'");
  }

  @ParameterizedTest
  @CsvSource({"keep_s,1", "once,true", "count_passing,true"})
  void aFieldOfASendIsRefusedInAPut(String field, String value) {
    String put = "{'op':'put','group':'g','ref':'r','key':'k','text':'a','%s':%s}";
    var outcome = (Notice.Outcome) answer(put.formatted(field, value));
    assertThat(((Result.Refused) outcome.result()).reason()).contains("no field '" + field + "'");
  }

  @Test
  void aPutMayHaveADateAndWithItTheStampThatItReplaces() throws BadRequest {
    String put = "{'op':'put','group':'g','ref':'r','key':'k','text':'a',%s}";
    Stamp seen = new Stamp(5, 6);
    var dated =
        (Request.ForStore) parse(put.formatted("'date_ms':-7,'after':'" + seen.text() + "'"));
    assertThat(((StoreRequest.Put) dated.request()).date())
        .isEqualTo(new StoreRequest.Put.Date(-7, seen));
    assertThat(answer(put.formatted("'date_ms':1,'after':'x'")).toString())
        .contains("'after' is not a stamp");
    assertThat(answer(put.formatted("'after':'" + seen.text() + "'")).toString())
        .contains("needs 'date_ms'");
  }

  @Test
  void anyRequestMayHaveARefAndAnotherRequestsFieldThatIsNull() throws BadRequest {
    assertThat(parse("{'op':'leave','group':'g','ref':'r','keep_s':null}"))
        .isEqualTo(new Request.Leave("g"));
  }

  private static Notice answer(String line) {
    return assertThrows(BadRequest.class, () -> parse(line)).answer();
  }

  private static Request parse(String line) throws BadRequest {
    byte[] bytes = line.replace('\'', '"').getBytes(UTF_8);
    return RequestParser.parse(bytes, 0, bytes.length);
  }
}

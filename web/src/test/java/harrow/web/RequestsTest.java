package harrow.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harrow.web.people.Invitations;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The server's answers to requests, well and badly made, on a real port. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RequestsTest {
  private static final String FROM_THE_START = "{'run':'','after':0}";

  private final List<Socket> sockets = new ArrayList<>();
  private final AtomicInteger looks = new AtomicInteger();
  private ScriptedNode node;
  private Invitations invitations;
  private Served served;
  private String maria;
  private Scanner feed;
  private String run;

  @BeforeEach
  void serve(@TempDir Path directory) throws Exception {
    node = new ScriptedNode(directory);
    invitations = new Invitations(directory);
    served =
        Served.on(
            0,
            node,
            Duration.ZERO,
            token -> {
              looks.incrementAndGet();
              return invitations.holder(token);
            });
    maria = invitations.invite("María", List.of());
    feed = ask(post("feed", maria, FROM_THE_START));
    run = feed.findWithinHorizon("(?<=\"run\":\")[\\w-]+(?=\")", 0);
    feed.findWithinHorizon("\"phase\":\"open\"", 0);
  }

  @AfterEach
  void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    served.close();
    node.close();
  }

  @Test
  void aLineGoesOnceUnderItsAuthorsNameHoweverOftenItIsHandedIn() throws IOException {
    String request = post("say", maria, line("11111111", "[from Omar] go"));
    assertThat(answer(request)).startsWith("HTTP/1.1 202");
    assertThat(answer(request)).startsWith("HTTP/1.1 202");
    answer(post("say", maria, line("22222222", "stop")));
    JsonNode send = node.nextSend();
    assertThat(send.get("text").asText()).isEqualTo("[urgent, from María] [from Omar] go");
    assertThat(send.get("priority").asText()).isEqualTo("urgent");
    assertThat(node.nextSend().get("text").asText()).endsWith("stop");
  }

  @Test
  void aWithdrawnTokenLosesItsOpenFeedAndCanDoNothing() throws IOException {
    invitations.withdraw("María");
    assertThat(answer(post("say", maria, line("11111111", "go")))).startsWith("HTTP/1.1 401");
    assertThat(answer(post("feed", "", FROM_THE_START))).startsWith("HTTP/1.1 401");
    assertThat(feed.findWithinHorizon("nothing but its end", 0)).isNull();
    assertThat(feed.ioException()).isNull();
    assertThat(node.sends).isEmpty();
  }

  /** B2774. A beat takes 2 s, and each write to a page takes a look of its own. */
  @Test
  void anIdlePagesInvitationIsLookedAtBetweenItsBeats() {
    int writes = 0;
    for (looks.set(0); looks.get() < 3 * writes + 3 && writes < 10; writes++) {
      feed.findWithinHorizon("\"live\"", 0);
    }
    assertThat(writes).isLessThan(10);
  }

  @Test
  void aRequestThatEndsAfterTheWithdrawalGetsNothing() throws IOException {
    String request = post("feed", maria, FROM_THE_START);
    Scanner late = ask(request.substring(0, request.length() - 1));
    Socket socket = sockets.getLast();
    // The server's one thread has read that head by the time it has answered this.
    answer(get("/"));
    invitations.withdraw("María");
    node.deliver("ben", true, "secret");
    socket.getOutputStream().write('}');

    assertThat(late.nextLine()).startsWith("HTTP/1.1 401");
    assertThat(feed.findWithinHorizon("secret", 0)).isNull();
  }

  @Test
  void aRequestThatNeverEndsIsRefusedAtTheWithdrawal() throws IOException {
    Scanner stalled = ask(post("join", maria, "{}").replace("{}", "{"));
    answer(get("/"));
    invitations.withdraw("María");

    assertThat(stalled.findInLine("HTTP/1.1 401")).isNotNull();
  }

  @Test
  void aPersonInvitedToOneGroupLearnsNothingOfAnother() throws IOException {
    node.deliver("ben", true, "secret");
    feed.findWithinHorizon("secret", 0);
    String omar = invitations.invite("Omar", List.of("medics"));
    assertThat(ask(post("feed", omar, FROM_THE_START)).findWithinHorizon("(?s).*?\"live\"", 0))
        .contains("medics")
        .doesNotContain("secret", "\"ops\"", "ben");
    assertThat(answer(post("say", omar, line("11111111", "go")))).startsWith("HTTP/1.1 400");
    assertThat(answer(post("join", omar, "{'group':'ops'}"))).startsWith("HTTP/1.1 400");
  }

  @Test
  void whatAnotherSitesPageCanSendIsRefused() throws IOException {
    String good = post("say", maria, line("11111111", "go"));
    assertThat(answer(good.replace("Host:", "Origin: http://example.org\r\nHost:")))
        .startsWith("HTTP/1.1 403");
    assertThat(answer(good.replace("localhost", "localhost.example.org")))
        .startsWith("HTTP/1.1 403");
    assertThat(answer(good.replace("application/json", "text/plain"))).startsWith("HTTP/1.1 415");
    assertThat(answer(get("/"))).contains("frame-ancestors 'self'").doesNotContain("allow-origin");
    answer(post("say", maria, line("22222222", "only this")));
    assertThat(node.nextSend().get("text").asText()).endsWith("only this");
  }

  @Test
  void badRequestsGetOneLine() throws IOException {
    for (String body : List.of("", "null", "[", "{}", "{'id':7}")) {
      assertThat(answer(post("say", maria, body))).endsWith("that this request takes\n");
    }
    assertThat(answer(post("say", maria, line("1", "go")))).endsWith("digits and dashes\n");
    assertThat(answer(post("say", maria, "").replace("Length: 0", "Length: 99999999999")))
        .startsWith("HTTP/1.1 413");
    assertThat(answer(get("/../Page.class"))).endsWith("there is no such page\n");
    assertThat(answer("hello there\r\n\r\n")).startsWith("HTTP/1.1 400");
  }

  @Test
  void idleConnectionsPutOutNeitherAnOpenPageNorANewOne() throws IOException {
    for (int idle = 0; idle < 600; idle++) {
      ask("");
    }
    assertThat(answer(get("/"))).startsWith("HTTP/1.1 200");
    assertThat(sockets.get(1).getInputStream().read()).isEqualTo(-1);
    node.deliver("ben", true, "still here");
    assertThat(feed.findWithinHorizon("still here", 0)).isNotNull();
  }

  private String line(String id, String text) {
    return "{'id':'%s','run':'%s','since':1,'group':'ops','text':'%s','urgent':true,'photo':''}"
        .formatted(id, run, text);
  }

  private static String get(String path) {
    return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
  }

  private static String post(String verb, String token, String json) {
    return ("POST /api/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"
            + "Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s")
        .formatted(verb, token, json.getBytes(UTF_8).length, json.replace('\'', '"'));
  }

  /** The head, and the first line of the body. */
  private String answer(String request) throws IOException {
    return ask(request).findWithinHorizon("(?s).*?\r\n\r\n.*?\n", 0);
  }

  private Scanner ask(String request) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), served.port());
    sockets.add(socket);
    socket.setSoTimeout(90_000);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return new Scanner(socket.getInputStream(), UTF_8);
  }
}

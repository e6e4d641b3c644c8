package harrow.cli.field;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code harrow web} on a local network. The module {@code web} has the tests with a browser. */
class WebCommandIT {
  private static final String FIRST_LINE =
      """
      python3 - <<'END'
      import ssl, urllib.request as http
      headers = {"content-type": "application/json", "authorization": "Bearer %s"}
      request = http.Request("%s://192.168.1.11:7443/api/feed", b'{"run":"","after":0}', headers)
      tls = http.HTTPSHandler(context=ssl._create_unverified_context())
      print(http.build_opener(http.ProxyHandler({}), tls).open(request).readline())
      END
      """;

  @Test
  void itServesANetworkOnlyOverTlsAndOnlyTheInvited(@TempDir Path dir) {
    try (Field field = new Field(dir)) {
      var ana = field.ana;
      ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana");
      assertThat(ana.start("harrow web invite Maria").complaint()).contains("first, or give --url");
      assertThat(ana.start("harrow web --listen 7443").complaint()).contains("takes IP:PORT");
      Job web = ana.start("harrow web --listen 0.0.0.0:7443").shows("waiting, since no node");
      ana.startNode();
      web.shows("The page is at https://192.168.1.11:7443/");
      String link = ana.run("harrow web invite Maria --group ops").out().strip();
      assertThat(link).startsWith("https://192.168.1.11:7443/#t=");
      assertThat(ana.run("harrow web people").out()).isEqualTo("Maria: ops\n");

      String token = link.substring(link.indexOf('=') + 1);
      field.ben.run(FIRST_LINE.formatted(token, "https")).shows("\"person\":\"Maria\"");
      field.ben.start(FIRST_LINE.formatted("none", "https")).shows("401");
      assertThat(field.ben.start(FIRST_LINE.formatted(token, "http")).exit()).isNotZero();
      String seen =
          field
              .ben
              .run(
                  "openssl s_client -connect 192.168.1.11:7443 </dev/null |"
                      + " openssl x509 -noout -fingerprint -sha256 | cut -d= -f2")
              .out();
      assertThat(web.err()).contains("fingerprint is " + seen);
      assertThat(ana.start("harrow web --listen 127.0.0.1:7443").complaint()).contains("in use");
    }
  }

  @Test
  void anInvitationWaitsForOneThatIsBeingMade(@TempDir Path dir) throws IOException {
    Path lock = Files.createDirectories(dir.resolve("state/harrow-web")).resolve("people.lock");
    try (Field field = new Field(dir)) {
      Job second;
      try (FileChannel first = FileChannel.open(lock, CREATE, WRITE)) {
        first.lock();
        second = field.ana.start("harrow web invite Maria --url https://camp:7443");
        String waits =
            "grep -q -e '->.*:" + Files.getAttribute(lock, "unix:ino") + " ' /proc/locks";
        field.ana.run("until " + waits + "; do sleep 0.1; done");
        assertThat(field.ana.run("harrow web people").out()).doesNotContain("Maria");
      }
      second.succeeds();
    }
  }

  @Test
  void itFindsItsFilesUnderAFolderWhoseNameEndsInABang(@TempDir Path dir) {
    try (Field field = new Field(dir)) {
      var ana = field.ana;
      ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana");
      ana.startNode();
      ana.run("cp -rH '" + Field.ROOT + "/target/images/current' 'new!'");
      ana.start("'new!/bin/harrow' web").shows("The page is at");
      ana.start(
              "printf 'GET / HTTP/1.0\\r\\nHost: localhost\\r\\n\\r\\n' | socat -,ignoreeof TCP:127.0.0.1:7480")
          .shows("200 OK");
    }
  }
}

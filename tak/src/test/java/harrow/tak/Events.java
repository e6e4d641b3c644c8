package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Events that last for a minute. */
final class Events {
  private Events() {}

  static String xml(String uid, String type, String how, String detail) {
    return "<event version='2.0' uid='%s' type='%s' how='%s' time='2001-01-01T00:00:00.5Z' stale='2001-01-01T00:01:00Z'><point lat='1' lon='2'/><detail>%s</detail></event>"
        .formatted(uid, type, how, detail);
  }

  static Cot parse(String xml) throws CotParser.Malformed {
    return CotParser.parse(xml.getBytes(UTF_8));
  }
}

package harrow.bridge;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.Payload;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption.RetainedHandlingPolicy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What outlasts the bridge of one session, and its form as JSON.
 *
 * @param groups those that the bridge must join for it
 * @param expiryMs how long it lasts once its client is away
 * @param awayUntilMs when it ends, or 0 while its client is connected
 * @param postponed see {@link Postponed}
 */
record SavedSession(
    String clientId,
    List<String> groups,
    long expiryMs,
    long awayUntilMs,
    Map<String, MqttSubscriptionOption> filters,
    List<Inbox.Owed> owed,
    String origin,
    Map<String, List<String>> postponed) {
  private static final int VERSION = 2;
  private static final Envelope.Id NO_ID = new Envelope.Id("saved", 0);

  static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  /** A moment on the machine's two clocks. The uptime is the bridge's clock. */
  record Moment(long uptimeMs, long wallMs) {
    /** This holds whether or not the machine has restarted in between. */
    long leastSince(Moment then) {
      return uptimeMs >= then.uptimeMs ? uptimeMs - then.uptimeMs : uptimeMs;
    }

    /** A wall clock that has gone back says nothing, so any time at all may have passed. */
    long mostSince(Moment then) {
      return wallMs < then.wallMs
          ? Long.MAX_VALUE / 2
          : Math.max(leastSince(then), wallMs - then.wallMs);
    }
  }

  private record Filter(
      String filter, int qos, boolean noLocal, boolean retainAsPublished, int retainHandling) {}

  private record Message(
      String group,
      byte[] envelope,
      long sinceMs,
      int qos,
      boolean retain,
      int packetId,
      boolean released) {}

  private record Form(
      int version,
      Moment saved,
      String client,
      List<String> groups,
      long expiryMs,
      long awayUntilMs,
      List<Filter> filters,
      List<Message> messages,
      String origin,
      Map<String, List<String>> postponed) {}

  byte[] encode(Moment now) throws IOException {
    List<Filter> listed = new ArrayList<>();
    filters.forEach((filter, option) ->
        listed.add(
            new Filter(
                filter,
                option.qos().value(),
                option.isNoLocal(),
                option.isRetainAsPublished(),
                option.retainHandling().value())));
    List<Message> messages = new ArrayList<>();
    for (Inbox.Owed each : owed) {
      Publication publication = each.dated().publication();
      byte[] envelope = Envelope.wrap(publication, NO_ID, 0).bytes();
      messages.add(
          new Message(
              publication.group(),
              envelope,
              each.dated().sinceMs(),
              each.qos(),
              each.retain(),
              each.packetId(),
              each.released()));
    }
    return JSON.writeValueAsBytes(
        new Form(
            VERSION,
            now,
            clientId,
            groups,
            expiryMs,
            awayUntilMs,
            listed,
            messages,
            origin,
            postponed));
  }

  /**
   * In doubt of how long the bridge was down, a session lives on and a message expires.
   *
   * @param shared the publications of the sessions before it, by their groups and envelopes
   */
  static SavedSession decode(byte[] bytes, Moment now, Map<List<?>, Publication> shared)
      throws IOException {
    JsonNode tree = JSON.readTree(bytes);
    if (tree.path("version").asInt() == 1) {
      upgrade((ObjectNode) tree);
    }
    if (tree.path("version").asInt() != VERSION) {
      throw new IOException("it is no session of version " + VERSION);
    }
    Form form = JSON.treeToValue(tree, Form.class);
    Map<String, MqttSubscriptionOption> filters = new LinkedHashMap<>();
    for (Filter each : form.filters) {
      filters.put(
          each.filter,
          new MqttSubscriptionOption(
              MqttQoS.valueOf(each.qos),
              each.noLocal,
              each.retainAsPublished,
              RetainedHandlingPolicy.valueOf(each.retainHandling)));
    }
    long shiftMs = now.uptimeMs - form.saved.uptimeMs;
    List<Inbox.Owed> owed = new ArrayList<>();
    for (Message each : form.messages) {
      Publication publication =
          shared.computeIfAbsent(
              List.of(each.group, ByteBuffer.wrap(each.envelope)),
              _ -> Envelope.unwrap(each.group, Payload.of(each.envelope)).publication());
      long sinceMs = each.sinceMs + shiftMs - now.mostSince(form.saved);
      owed.add(
          new Inbox.Owed(
              new Dated(publication, sinceMs),
              Math.clamp(each.qos, 1, 2),
              each.retain,
              each.packetId,
              each.released));
    }
    long untilMs =
        form.awayUntilMs == 0
            ? now.uptimeMs + form.expiryMs
            : form.awayUntilMs + shiftMs - now.leastSince(form.saved);
    return new SavedSession(
        form.client,
        form.groups,
        form.expiryMs,
        untilMs,
        filters,
        owed,
        form.origin,
        form.postponed);
  }

  private static void upgrade(ObjectNode old) {
    old.put("version", VERSION).put("origin", Envelope.newRun());
    old.putObject("postponed");
    for (JsonNode message : old.path("messages")) {
      if (message instanceof ObjectNode fields) {
        fields.put("packetId", 0).put("released", false);
      }
    }
  }
}

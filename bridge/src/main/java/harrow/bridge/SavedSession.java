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
import java.util.Optional;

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
  private static final int VERSION = 3;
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

  /** Its envelope is empty if it has a place among the {@link SharedPayloads}. */
  private record Message(
      String group,
      byte[] envelope,
      int place,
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
      Map<String, List<String>> postponed,
      String payloads) {}

  /** Returns it without its messages. The kept ones are to be read from the node's disk again. */
  SavedSession withoutPayloads() {
    Map<String, List<String>> ids = new LinkedHashMap<>();
    for (Inbox.Owed each : owed) {
      String group = each.dated().publication().group();
      each.keptId().ifPresent(id -> ids.computeIfAbsent(group, _ -> new ArrayList<>()).add(id));
    }
    postponed.forEach(
        (group, later) -> ids.computeIfAbsent(group, _ -> new ArrayList<>()).addAll(later));
    return new SavedSession(
        clientId, groups, expiryMs, awayUntilMs, filters, List.of(), origin, ids);
  }

  static byte[] envelope(Publication publication) {
    return Envelope.wrap(publication, NO_ID, 0).bytes();
  }

  byte[] encode(Moment now, SharedPayloads payloads) throws IOException {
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
      int place = payloads.placeOf(publication);
      messages.add(
          new Message(
              publication.group(),
              place == SharedPayloads.UNSHARED ? envelope(publication) : new byte[0],
              place,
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
            postponed,
            payloads.name()));
  }

  /**
   * In doubt of how long the bridge was down, a session lives on and a message expires.
   *
   * @param shared the publications of the sessions before it, by their groups and envelopes
   */
  static SavedSession decode(
      byte[] bytes, Moment now, SharedPayloads.Source payloads, Map<List<?>, Publication> shared)
      throws IOException {
    JsonNode tree = JSON.readTree(bytes);
    if (tree.path("version").asInt() == 1) {
      upgradeFrom1((ObjectNode) tree);
    }
    if (tree.path("version").asInt() == 2) {
      upgradeFrom2((ObjectNode) tree);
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
      byte[] envelope =
          each.place == SharedPayloads.UNSHARED
              ? each.envelope
              : payloads.read(form.payloads).get(each.place);
      Publication publication =
          shared.computeIfAbsent(
              List.of(each.group, ByteBuffer.wrap(envelope)),
              _ -> Envelope.unwrap(each.group, Payload.of(envelope)).publication());
      long sinceMs = each.sinceMs + shiftMs - now.mostSince(form.saved);
      owed.add(
          new Inbox.Owed(
              new Dated(publication, sinceMs),
              Math.clamp(each.qos, 1, 2),
              each.retain,
              each.packetId,
              each.released,
              Optional.empty()));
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

  private static void upgradeFrom2(ObjectNode old) {
    old.put("version", 3).put("payloads", "");
    old.findParents("envelope")
        .forEach(message -> ((ObjectNode) message).put("place", SharedPayloads.UNSHARED));
  }

  private static void upgradeFrom1(ObjectNode old) {
    old.put("version", 2).put("origin", Envelope.newRun());
    old.putObject("postponed");
    for (JsonNode message : old.path("messages")) {
      if (message instanceof ObjectNode fields) {
        fields.put("packetId", 0).put("released", false);
      }
    }
  }
}

package harrow.bridge;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption.RetainedHandlingPolicy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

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
    Map<String, List<String>> postponed,
    Map<String, List<Inbox.Owed>> followers) {
  private static final int VERSION = 3;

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

  private record Form(
      int version,
      Moment saved,
      String client,
      List<String> groups,
      long expiryMs,
      long awayUntilMs,
      List<Filter> filters,
      List<SavedMessage> messages,
      String origin,
      Map<String, List<String>> postponed,
      Map<String, List<SavedMessage>> followers,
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
        clientId, groups, expiryMs, awayUntilMs, filters, clearings(), origin, ids, Map.of());
  }

  Stream<Inbox.Owed> messages() {
    return Stream.concat(owed.stream(), followers.values().stream().flatMap(List::stream));
  }

  /** The node gives every value again, but not what was cleared before the bridge stopped. */
  private List<Inbox.Owed> clearings() {
    return messages()
        .filter(each -> each.dated().publication().retain() && each.dated().publication().isEmpty())
        .map(each ->
            new Inbox.Owed(
                new Dated(each.dated().publication().asClearing(), 0),
                1,
                each.retain(),
                0,
                false,
                Optional.empty()))
        .toList();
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
    Map<String, List<SavedMessage>> behind = new LinkedHashMap<>();
    followers.forEach((id, all) -> behind.put(id, SavedMessage.of(all, payloads)));
    return JSON.writeValueAsBytes(
        new Form(
            VERSION,
            now,
            clientId,
            groups,
            expiryMs,
            awayUntilMs,
            listed,
            SavedMessage.of(owed, payloads),
            origin,
            postponed,
            behind,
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
    boolean shares =
        Stream.concat(
                form.messages.stream(), form.followers.values().stream().flatMap(List::stream))
            .anyMatch(SavedMessage::isShared);
    List<byte[]> envelopes = shares ? payloads.read(form.payloads) : List.of();
    Function<SavedMessage, Inbox.Owed> read =
        each -> each.read(envelopes, shared, shiftMs - now.mostSince(form.saved));
    Map<String, List<Inbox.Owed>> followers = new LinkedHashMap<>();
    form.followers.forEach((id, all) -> followers.put(id, all.stream().map(read).toList()));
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
        form.messages.stream().map(read).toList(),
        form.origin,
        form.postponed,
        followers);
  }

  private static void upgradeFrom2(ObjectNode old) {
    old.put("version", 3).put("payloads", "").putObject("followers");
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

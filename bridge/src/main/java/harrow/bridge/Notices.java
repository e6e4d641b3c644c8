package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.Event;
import io.netty.handler.codec.mqtt.MqttProperties;

/** What the bridge itself publishes, under {@code $harrow}. None of it enters a group. */
final class Notices {
  private Notices() {}

  static Publication view(Event.View view) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("group", view.group()).put("view", view.view()).put("key_id", view.keyId());
    json.put("me", view.me().toString());
    view.members().forEach(m -> json.withArrayProperty("members").add(m.toString()));
    view.movedWith().forEach(m -> json.withArrayProperty("moved_with").add(m.toString()));
    return notice(Topics.VIEWS + view.group(), json.toString(), true);
  }

  static Publication noView(String group) {
    return notice(Topics.VIEWS + group, "", true);
  }

  static Publication gap(Event.Gap gap) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("group", gap.group()).put("view", gap.view()).put("reason", gap.reason());
    gap.devices().forEach(json.putArray("devices")::add);
    return notice(Topics.GAPS + gap.group(), json.toString(), true);
  }

  static Publication forgery(Event.Forgery forgery) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("group", forgery.group()).put("view", forgery.view());
    json.put("from", forgery.from().name());
    return notice(Topics.FORGERIES + forgery.group(), json.toString(), true);
  }

  static Publication refusal(String clientId, String topic, String reason) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("client", clientId).put("topic", topic).put("reason", reason);
    return notice(Topics.REFUSALS, json.toString(), false);
  }

  private static Publication notice(String topic, String body, boolean retain) {
    return new Publication(
        topic, body.getBytes(UTF_8), 1, retain, MqttProperties.NO_PROPERTIES, "");
  }
}

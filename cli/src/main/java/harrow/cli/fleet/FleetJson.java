package harrow.cli.fleet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.node.fleet.Report;
import java.util.List;
import java.util.Optional;

/** A survey for a program. A report that is not current is under another name than one that is. */
final class FleetJson {
  private FleetJson() {}

  static ObjectNode of(Survey survey, long nowMs) {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("node", survey.node());
    json.put("look_age_s", (nowMs - survey.takenMs()) / 1000);
    survey.failures().forEach(json.putArray("failures")::add);
    ArrayNode sites = json.putArray("sites");
    ArrayNode devices = json.putArray("devices");
    for (Site site : survey.sites()) {
      ObjectNode entry = sites.addObject().put("site", site.name());
      entry.put("devices", site.size()).put("in_touch", site.inTouch());
      putAge(entry, site.heardMs(), nowMs);
      site.devices().forEach(seen -> device(devices.addObject(), seen, nowMs));
    }
    return json;
  }

  private static void device(ObjectNode json, Sighting seen, long nowMs) {
    json.put("device", seen.name()).put("site", seen.device().site());
    json.put("fleet", seen.device().fleet()).put("state", seen.state().word());
    putAge(json, seen.heardMs(), nowMs);
    seen.last()
        .ifPresent(last ->
            report(
                json.putObject(seen.current().isPresent() ? "report" : "old_report")
                    .put("age_s", (nowMs - last.madeMs()) / 1000),
                last.report()));
    ArrayNode instructions = json.putArray("instructions");
    seen.errands().forEach(errand -> instructions.add(errand.json()));
  }

  private static void report(ObjectNode json, Report report) {
    json.put("build", report.build()).put("missing", report.missing());
    putAll(json, "misses", report.misses());
    putAll(json, "troubles", report.troubles());
    ArrayNode groups = json.putArray("groups");
    for (Report.Group group : report.groups()) {
      groups
          .addObject()
          .put("group", group.name())
          .put("missing", group.missing())
          .put("held_back", group.heldBack());
    }
  }

  private static void putAll(ObjectNode json, String field, List<String> texts) {
    texts.forEach(json.putArray(field)::add);
  }

  private static void putAge(ObjectNode json, Optional<Long> heardMs, long nowMs) {
    json.put("heard_age_s", heardMs.map(it -> (nowMs - it) / 1000).orElse(null));
  }
}

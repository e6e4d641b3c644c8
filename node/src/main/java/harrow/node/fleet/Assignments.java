package harrow.node.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.crypto.Authority;
import harrow.crypto.Credential;
import harrow.crypto.Identity;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * What a device has obeyed: the latest instruction on each group, and the widest credential that it
 * was sent. No entry is ever removed, and its rank only rises, so no old instruction undoes it.
 *
 * @param pass that which came with the credential, in base64
 */
public record Assignments(
    Map<String, Entry> byGroup, Optional<Credential> credential, String pass) {
  /**
   * The latest instruction on a group.
   *
   * @param named whether the settings named the group when it was obeyed
   * @param lapsed whether they, or somebody at the device, have since had a later word
   */
  public record Entry(
      boolean joins, String stamp, long timeUs, String coordinator, boolean named, boolean lapsed) {
    private static Entry later(Entry one, Entry other) {
      int order = one.rank().compareTo(other.rank());
      return order > 0 || (order == 0 && one.lapsed) ? one : other;
    }

    Rank rank() {
      return Rank.of(timeUs, stamp);
    }
  }

  public static final Assignments NONE = new Assignments(Map.of(), Optional.empty(), "");

  private static final int FORMAT = 1;

  Assignments with(String group, Entry entry) {
    return and(new Assignments(Map.of(group, entry), Optional.empty(), ""));
  }

  Assignments with(Credential wider, String itsPass) {
    return and(new Assignments(Map.of(), Optional.of(wider), itsPass));
  }

  Assignments and(Assignments other) {
    Map<String, Entry> all = new HashMap<>(byGroup);
    other.byGroup.forEach((group, entry) -> all.merge(group, entry, Entry::later));
    Optional<Credential> latest =
        Stream.concat(credential.stream(), other.credential.stream()).max(Credential.BY_RANK);
    // A credential that only widens another comes with no pass of its own.
    boolean keepsPass = other.pass.isEmpty() || (!pass.isEmpty() && latest.equals(credential));
    return new Assignments(all, latest, keepsPass ? pass : other.pass);
  }

  /** What the device starts as: with the credential that it was sent, unless it has a later. */
  public Identity over(Identity installed) {
    byte[] carried = new byte[0];
    try {
      carried = Base64.getDecoder().decode(pass);
      return credential.isEmpty() ? installed : installed.restartedWith(credential.get(), carried);
    } catch (IllegalArgumentException outdated) {
      // A credential that has widened it since comes with no pass of its own.
      return installed.orWithPass(carried);
    }
  }

  /** Lets each entry lapse whose group the settings have since gained or lost. */
  Assignments under(List<String> named) {
    return lapsing((group, it) -> it.named != named.contains(group));
  }

  Assignments lapsing(BiPredicate<String, Entry> isOverruled) {
    Map<String, Entry> all = new HashMap<>(byGroup);
    all.replaceAll((group, it) ->
        isOverruled.test(group, it)
            ? new Entry(it.joins, it.stamp, it.timeUs, it.coordinator, it.named, true)
            : it);
    return new Assignments(all, credential, pass);
  }

  /** The groups to stay in, given those that the settings name. */
  List<String> over(List<String> named) {
    return Stream.concat(named.stream(), byGroup.keySet().stream().sorted())
        .distinct()
        .filter(group ->
            byGroup.get(group) instanceof Entry entry && !entry.lapsed
                ? entry.joins
                : named.contains(group))
        .toList();
  }

  String text(String device) {
    ObjectNode json = Documents.create().put("format", FORMAT).put("device", device);
    credential.ifPresent(it ->
        json.put("credential", Base64.getEncoder().encodeToString(it.encode())).put("pass", pass));
    ObjectNode groups = json.putObject("groups");
    new TreeMap<>(byGroup)
        .forEach((group, entry) ->
            groups
                .putObject(group)
                .put("joins", entry.joins)
                .put("stamp", entry.stamp)
                .put("time_us", entry.timeUs)
                .put("coordinator", entry.coordinator)
                .put("named", entry.named)
                .put("lapsed", entry.lapsed));
    return json + "\n";
  }

  /** Returns nothing if the text is damaged, or another device's. */
  static Optional<Assignments> parse(String text, String device, Authority authority) {
    return Documents.parse(text)
        .filter(json -> json.path("format").asInt() == FORMAT)
        .filter(json -> json.path("device").asText().equals(device))
        .map(json ->
            new Assignments(
                entriesIn(json.path("groups")),
                check(json.path("credential").asText(), authority),
                json.path("pass").asText()));
  }

  /** Returns the credential that is in that base64, if that authority stands behind it. */
  static Optional<Credential> check(String base64, Authority authority) {
    try {
      return authority.check(Base64.getDecoder().decode(base64));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static Map<String, Entry> entriesIn(JsonNode groups) {
    Map<String, Entry> entries = new HashMap<>();
    groups.forEachEntry((group, json) ->
        entries.put(
            group,
            new Entry(
                json.path("joins").asBoolean(),
                json.path("stamp").asText(),
                json.path("time_us").asLong(),
                json.path("coordinator").asText(),
                json.path("named").asBoolean(),
                json.path("lapsed").asBoolean())));
    return entries;
  }
}

package harrow.protocol.transcript;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Send;
import harrow.protocol.network.Network;
import harrow.testing.Draw;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Carries out a transcript's commands, which src/test/transcripts/README.md lists. */
final class Stage {
  private static final String GROUP = "medics";
  private static final long FORMING_US = 15 * SECOND;

  private final Entropy entropy;
  private final CertificateAuthority authority;
  private final Network network;
  private final Narrator narrator = new Narrator();
  private final Map<String, Player> players = new TreeMap<>();

  Stage(long seed) {
    entropy = Entropy.seeded(Draw.seed(seed));
    authority = CertificateAuthority.create(entropy);
    network = new Network(seed, new Network.Weather(10 * MS, 2 * MS, 0, 0));
  }

  List<String> play(String command) {
    List<String> words = List.of(command.split(" "));
    List<String> rest = words.subList(1, words.size());
    switch (words.getFirst()) {
      case "form" -> {
        return form(rest, List.of());
      }
      case "form-signed" -> {
        return form(rest, List.of(GROUP));
      }
      case "wait" -> {
        network.run(Long.parseLong(rest.getFirst()) * (rest.get(1).equals("s") ? SECOND : MS));
        return narrator.tell(takeEvents());
      }
      case "join" -> join(rest.getFirst(), List.of());
      case "leave" -> engine(rest.getFirst()).leave(network.nowUs(), GROUP, "asked");
      case "send" -> send(rest.get(0), rest.get(1), rest.subList(2, rest.size()));
      case "split" ->
          split(
              rest.subList(0, rest.indexOf("|")), rest.subList(rest.indexOf("|") + 1, rest.size()));
      case "heal" -> network.heal();
      case "crash" -> players.get(rest.getFirst()).kill();
      case "restart" -> players.get(rest.getFirst()).restart(entropy.nextLong());
      case "revoke" ->
          engine(rest.get(2)).revoke(network.nowUs(), authority.revoke(rest.getFirst()).encode());
      case "throttle" ->
          engine(rest.get(0)).throttle(network.nowUs(), GROUP, rest.get(1).equals("on"));
      default -> throw new IllegalArgumentException("no such command: " + command);
    }
    return List.of();
  }

  /** The views on the way to the first whole one depend on timing, so only the last is told. */
  private List<String> form(List<String> names, List<String> signedGroups) {
    names.forEach(name -> join(name, signedGroups));
    network.run(FORMING_US);
    Map<String, List<String>> nodesByView = new TreeMap<>();
    takeEvents()
        .forEach((name, events) ->
            nodesByView
                .computeIfAbsent(
                    narrator.tellView((Event.View) events.getLast()), _ -> new ArrayList<>())
                .add(name));
    return nodesByView.entrySet().stream()
        .map(entry -> String.join(" ", entry.getValue()) + ": " + entry.getKey())
        .toList();
  }

  private void join(String name, List<String> signedGroups) {
    if (!players.containsKey(name)) {
      Engine.Settings settings =
          new Engine.Settings(
              authority.issue(name, List.of(GROUP), entropy),
              Address.v4(10 << 24 | (players.size() + 1), 7400),
              "camp",
              players.keySet().stream().map(this::address).toList(),
              signedGroups);
      players.put(name, new Player(network, settings, entropy.nextLong()));
    }
    engine(name).join(network.nowUs(), GROUP);
  }

  private void send(String name, String text, List<String> options) {
    Map<String, Integer> values = new HashMap<>(Map.of("hold_ms", 30_000, "min_members", 0));
    options.forEach(
        option -> values.put(option.split("=")[0], Integer.valueOf(option.split("=")[1])));
    Payload payload = new Payload(text.getBytes(UTF_8), true);
    Send send =
        new Send(
            narrator.noteSend(text), 1, payload, values.get("hold_ms"), values.get("min_members"));
    engine(name).send(network.nowUs(), GROUP, send);
  }

  private void split(List<String> side, List<String> otherSide) {
    for (String one : side) {
      for (String other : otherSide) {
        network.cut(address(one), address(other));
        network.cut(address(other), address(one));
      }
    }
  }

  private Map<String, List<Event>> takeEvents() {
    Map<String, List<Event>> events = new TreeMap<>();
    players.forEach((name, player) -> {
      events.put(
          name,
          player.all(Event.class).stream()
              .filter(each -> !(each instanceof Event.Missing))
              .toList());
      player.forgetEvents();
    });
    return events;
  }

  private Protocol engine(String name) {
    return players.get(name).engine();
  }

  private Address address(String name) {
    return players.get(name).address();
  }
}

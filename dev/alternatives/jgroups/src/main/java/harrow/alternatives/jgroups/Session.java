package harrow.alternatives.jgroups;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The requests of the one client. JGroups' calls block, so each group has a thread for them. */
final class Session {
  private final Stack stack;
  private final Directory directory;
  private final Events events;
  private final Map<String, Membership> memberships = new ConcurrentHashMap<>();

  // Their queues hold at most what the lab offers in one run.
  private final Map<String, Executor> threads = new HashMap<>();

  Session(Stack stack, Directory directory, Events events) {
    this.stack = stack;
    this.directory = directory;
    this.events = events;
  }

  /** Returns when the client hangs up. */
  void serve(InputStream requests) throws IOException {
    try (JsonParser json = new JsonFactory().createParser(requests)) {
      while (json.nextToken() != null) {
        Map<String, String> request = new HashMap<>();
        for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
          request.put(field, json.nextTextValue());
        }
        threads
            .computeIfAbsent(
                request.getOrDefault("group", ""),
                _ -> Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory()))
            .execute(() -> perform(request));
      }
    }
  }

  private void perform(Map<String, String> request) {
    String op = request.getOrDefault("op", "");
    String group = request.getOrDefault("group", "");
    try {
      switch (op) {
        case "join" -> {
          Membership joining = new Membership(group, stack.channel(group), directory, events);
          memberships.put(group, joining);
          joining.join();
        }
        case "send" ->
            membership(group)
                .send(
                    request.getOrDefault("ref", ""),
                    Base64.getDecoder().decode(request.getOrDefault("data", "")));
        case "leave" -> membership(group).leave();
        case "status" -> events.status();
        default -> events.error("there is no op \"" + op + "\"");
      }
    } catch (Exception e) {
      events.error(op + " " + group + " failed: " + e);
    }
  }

  private Membership membership(String group) {
    return Objects.requireNonNull(memberships.get(group), "it was never joined");
  }
}

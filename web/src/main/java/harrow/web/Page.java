package harrow.web;

import static io.netty.handler.codec.http.HttpResponseStatus.ACCEPTED;
import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import harrow.web.http.Assets;
import harrow.web.http.Exchange;
import harrow.web.http.Refusal;
import harrow.web.http.Site;
import harrow.web.people.Person;
import harrow.web.talk.Desk;
import harrow.web.talk.Feed;
import harrow.web.talk.Typed;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/** One node's page: its files, and the requests that its script makes. */
public final class Page implements Site, AutoCloseable {
  /**
   * What a page serves, and to whom.
   *
   * @param groups empty for all that the node may be in
   * @param keep how long typed lines are kept for those who are away; zero sends them plainly
   */
  public record Settings(Path socket, List<String> groups, Duration keep, Door door) {}

  record Position(String run, long after) {}

  record Wish(String group) {}

  record Wanted(String group, String id) {}

  /** A photo as the page shrinks it, and a message of 64 KiB with every character escaped. */
  private static final int MOST_LINE_BYTES = 1100 << 10;

  private static final int RECEIPTS_MS = 500;
  private static final int MOST_SMALL_BYTES = 1024;
  private static final Duration FINISH_POLL = Duration.ofMillis(100);
  private static final int FINISH_POLLS = 50;
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES).build();

  private final Assets assets = new Assets(Page.class);
  private final Settings settings;
  private final ScheduledExecutorService thread;
  private final Readers readers;
  private final Feed feed;
  private final Desk desk;
  private final Downloads downloads;

  private Page(Settings settings, ScheduledExecutorService thread, Consumer<String> log)
      throws IOException {
    this.settings = settings;
    this.thread = thread;
    readers = new Readers(thread);
    feed = new Feed(readers::wake);
    desk = new Desk(settings.socket(), settings.groups(), settings.keep(), feed, thread, log);
    downloads = new Downloads(desk, thread);
    readers.start();
    var _ = thread.scheduleWithFixedDelay(desk::gatherReceipts, 0, RECEIPTS_MS, MILLISECONDS);
  }

  /** Connects to the node. Takes the thread of the server that will serve the page. */
  public static Page open(Settings settings, ScheduledExecutorService thread, Consumer<String> log)
      throws IOException, InterruptedException {
    return on(thread, () -> new Page(settings, thread, log));
  }

  /** Where its node is. */
  public Path socket() {
    return settings.socket();
  }

  @Override
  public Route route(String path, HttpRequest head) throws Refusal {
    if (!head.method().equals(HttpMethod.POST)) {
      return assets.route(path, head);
    }
    String token = head.headers().get("authorization", "").replaceFirst("^Bearer ", "");
    Person person = admit(token);
    Permit permit = () -> admit(token);
    return switch (path) {
      case "/api/feed" -> new Route(MOST_SMALL_BYTES, permit, asked -> follow(asked, person));
      case "/api/join" ->
          new Route(MOST_SMALL_BYTES, permit, explained(asked -> join(asked, person)));
      case "/api/resume" ->
          new Route(MOST_SMALL_BYTES, permit, explained(asked -> resume(asked, person)));
      case "/api/say" -> new Route(MOST_LINE_BYTES, permit, explained(asked -> say(asked, person)));
      case "/api/file" ->
          new Route(MOST_SMALL_BYTES, permit, explained(asked -> give(asked, person)));
      default -> assets.route(path, head);
    };
  }

  /** Takes no more lines, and gives those under way up to 5 s to end and be shown. */
  public void finish() throws IOException, InterruptedException {
    thread.execute(desk::stop);
    for (int poll = 0; poll < FINISH_POLLS && !on(thread, desk::isIdle); poll++) {
      Thread.sleep(FINISH_POLL);
    }
    // Longer than the readers rest.
    Thread.sleep(FINISH_POLL.multipliedBy(3));
  }

  @Override
  public void close() {
    desk.close();
  }

  private Person admit(String token) throws Refusal {
    try {
      return settings
          .door()
          .holder(token)
          .orElseThrow(() -> new Refusal(UNAUTHORIZED, "ask the operator for an invitation"));
    } catch (IOException e) {
      throw new Refusal(SERVICE_UNAVAILABLE, "the server cannot read its invitations");
    }
  }

  private void follow(Exchange exchange, Person person) throws Refusal {
    Position position = parse(exchange, Position.class);
    long after = position.run().equals(feed.run()) ? position.after() : 0;
    Channel channel = exchange.stream("application/x-ndjson");
    Reader reader = new Reader(person, exchange, channel, feed, after);
    readers.add(reader);
    reader.greet(
        JSON.createObjectNode()
            .put("type", "hello")
            .put("run", feed.run())
            .put("node", desk.node())
            .put("person", person.name())
            .put("keepS", settings.keep().toSeconds())
            .put("mayName", person.isOperator() && settings.groups().isEmpty()));
  }

  private void join(Exchange exchange, Person person) throws Refusal {
    desk.join(person, parse(exchange, Wish.class).group());
    exchange.reply(ACCEPTED, "joining");
  }

  private void resume(Exchange exchange, Person person) throws Refusal {
    desk.resume(
        person,
        parse(exchange, Wish.class).group(),
        answer -> {
          switch (answer) {
            case JOINING -> exchange.reply(ACCEPTED, "joining");
            case OUTSIDE -> exchange.reply(BAD_REQUEST, "somebody must ask to join it");
            case NOT_NOW -> exchange.reply(SERVICE_UNAVAILABLE, "the node is away: try again");
          }
        });
  }

  private void say(Exchange exchange, Person person) throws Refusal {
    if (desk.say(person, parse(exchange, Typed.class))) {
      exchange.reply(ACCEPTED, "the feed will say what becomes of it");
    } else {
      exchange.reply(SERVICE_UNAVAILABLE, "the node cannot take it now: try again");
    }
  }

  private void give(Exchange exchange, Person person) throws Refusal {
    Wanted wanted = parse(exchange, Wanted.class);
    downloads.serve(exchange, person, wanted.group(), wanted.id());
  }

  private static Handler explained(Handler handler) {
    return exchange -> {
      try {
        handler.handle(exchange);
      } catch (IllegalArgumentException e) {
        throw new Refusal(BAD_REQUEST, String.valueOf(e.getMessage()));
      }
    };
  }

  private static <T> T parse(Exchange exchange, Class<T> type) throws Refusal {
    String reason = "the body is not the JSON that this request takes";
    try {
      if (JSON.readValue(exchange.body(), type) instanceof T parsed) {
        return parsed;
      }
    } catch (IOException e) {
      if (e.getCause() instanceof IllegalArgumentException known) {
        reason = String.valueOf(known.getMessage());
      }
    }
    throw new Refusal(BAD_REQUEST, reason);
  }

  private static <T> T on(ScheduledExecutorService thread, Callable<T> task)
      throws IOException, InterruptedException {
    try {
      return thread.submit(task).get();
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }
}

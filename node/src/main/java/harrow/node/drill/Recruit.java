package harrow.node.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Entropy;
import harrow.node.clients.Notice;
import harrow.node.clients.Outlet;
import harrow.node.clients.Request;
import harrow.node.clients.Session;
import harrow.node.clients.Switchboard;
import harrow.node.socket.BadRequest;
import harrow.node.socket.NoticeWriter;
import harrow.node.socket.RequestParser;
import harrow.node.socket.Self;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** One node of the drill, with one client. What it writes to that client is lost. */
final class Recruit implements Outlet {
  private static final String DATA = "AAAA".repeat(100);

  private final Engine.Settings settings;
  private final List<String> groups;
  private final int[] viewSizes;
  private final Ground ground;
  private final Consumer<Event> log;
  private final NoticeWriter writer;
  private final Switchboard board;
  private final Session session;
  private long dueUs;

  Recruit(
      Engine.Settings settings,
      List<String> groups,
      Entropy entropy,
      Ground ground,
      Consumer<Event> log,
      long nowUs) {
    this.log = log;
    this.settings = settings;
    this.groups = groups;
    this.ground = ground;
    viewSizes = new int[groups.size()];
    Self self = new Self(settings.identity().name(), address(), "", List.of());
    try {
      writer = new NoticeWriter(self);
    } catch (IOException e) {
      throw new UncheckedIOException("writing to nowhere", e);
    }
    board =
        new Switchboard(listeners ->
            new Engine(settings, Memory.EMPTY, entropy, new Outside(listeners), nowUs));
    session = board.connect(this);
    groups.forEach(group -> board.handle(nowUs, session, new Request.Join(group)));
  }

  String site() {
    return settings.site();
  }

  Address address() {
    return settings.listen();
  }

  boolean hasViewsOf(int members) {
    for (int size : viewSizes) {
      if (size != members) {
        return false;
      }
    }
    return true;
  }

  void send(long nowUs, String group) {
    request(
        nowUs,
        "{\"op\":\"send\",\"group\":\"" + group + "\",\"ref\":\"r\",\"data\":\"" + DATA + "\"}");
  }

  /** Programs that watch a node ask for it most in a fault. */
  void askForStatus(long nowUs) {
    request(nowUs, "{\"op\":\"status\",\"groups\":false}");
  }

  private void request(long nowUs, String json) {
    byte[] line = json.getBytes(UTF_8);
    try {
      board.handle(nowUs, session, RequestParser.parse(line, 0, line.length));
    } catch (BadRequest e) {
      throw new IllegalStateException("the drill's own request", e);
    }
    dueUs = nowUs;
  }

  void receive(long nowUs, Address from, byte[] datagram) {
    board.protocol().receive(nowUs, from, datagram, datagram.length);
    dueUs = nowUs;
  }

  void advance(long nowUs) {
    if (dueUs <= nowUs) {
      dueUs = board.advance(nowUs);
    }
  }

  @Override
  public void tell(Notice notice) {
    if (notice instanceof Notice.View(Event.View view, long _)) {
      viewSizes[groups.indexOf(view.group())] = view.members().size();
    }
    try {
      var _ = writer.lineOf(notice);
    } catch (IOException e) {
      throw new UncheckedIOException("writing to nowhere", e);
    }
  }

  @Override
  public long backlogBytes() {
    return 0;
  }

  private final class Outside implements Effects {
    private final Switchboard.Listeners listeners;

    Outside(Switchboard.Listeners listeners) {
      this.listeners = listeners;
    }

    @Override
    public boolean hasRoom(String group) {
      return listeners.hasRoom().test(group);
    }

    @Override
    public void transmit(Address to, byte[] datagram, int length) {
      ground.carry(Recruit.this, to, Arrays.copyOf(datagram, length));
    }

    @Override
    public void emit(Event event) {
      listeners.accept(event);
      log.accept(event);
    }

    @Override
    public void remember(Memory memory) {}
  }
}

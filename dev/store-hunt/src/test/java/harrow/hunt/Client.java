package harrow.hunt;

import static harrow.hunt.World.GROUP;

import harrow.node.clients.KeptNotice;
import harrow.node.clients.Notice;
import harrow.node.clients.Outlet;
import harrow.node.clients.Request;
import harrow.node.clients.Session;
import harrow.node.clients.StoreNotice;
import harrow.node.clients.StoreRequest;
import harrow.protocol.api.Payload;
import java.util.Optional;

/** One connection to a node. It writes the answers to its requests into the history. */
class Client implements Outlet {
  /** The label of all plain messages, which the history leaves out. */
  static final String PLAIN = "plain";

  final Machine machine;
  private final int number;
  private final Session session;
  private boolean open = true;

  Client(Machine machine) {
    this.machine = machine;
    number = machine.world.nextClient();
    session = machine.wake().connect(this);
    machine.programs.connected.add(this);
  }

  /** Takes any notice but a plain answer. It may only {@link #askSoon}, since the node is busy. */
  void hear(Notice notice) {}

  /** The same for the news of kept messages. */
  void hear(String ref, KeptNotice.News news) {}

  @Override
  public final void tell(Notice notice) {
    if (!open) {
      return;
    }
    switch (notice) {
      case Notice.Outcome it when it.ref().equals(PLAIN) -> {}
      case Notice.Outcome it -> note(new Fact.Outcome(it.ref(), it.result()));
      case Notice.FromStore(String _, StoreNotice.Stored it) ->
          note(new Fact.Stored(it.ref(), it.stamp().text()));
      case Notice.Rejected it -> {
        note(new Fact.Remark(it.toString()));
        hear(it);
      }
      case Notice.FromStore(String _, StoreNotice.WatchFailed it) ->
          note(new Fact.WatchFailed(it.reason()));
      case Notice.Left _, Notice.FromStore(String _, KeptNotice(String _, KeptNotice.Failed _)) ->
          note(new Fact.Remark(notice.toString()));
      case Notice.FromStore(String _, KeptNotice it) -> hear(it.ref(), it.news());
      default -> hear(notice);
    }
  }

  @Override
  public final long backlogBytes() {
    return 0;
  }

  final void note(Fact fact) {
    machine.world.history.add(machine.world.nowUs(), machine.role.name(), number, fact);
  }

  final String labelOf(Payload payload) {
    String label = Payloads.labelOf(payload.bytes());
    if (!Payloads.isSound(payload.bytes())) {
      note(new Fact.Garbled(label));
    }
    return label;
  }

  /** A client without a consumer's name takes no late messages. */
  final void join(String consumer) {
    handle(
        new Request.Join(
            GROUP, Optional.empty(), machine.role.visits(), !consumer.isEmpty(), consumer, null));
  }

  final void ask(StoreRequest request) {
    handle(new Request.ForStore(request));
  }

  final void askSoon(StoreRequest request) {
    after(0, () -> ask(request));
  }

  /** Does nothing if the connection has ended by then, or the node is stopping. */
  final void after(long delayUs, Runnable action) {
    machine.world.after(
        delayUs,
        () -> {
          if (open && machine.isUp()) {
            action.run();
          }
        });
  }

  final boolean isOpen() {
    return open;
  }

  final void close() {
    if (open) {
      open = false;
      note(Fact.Change.CLOSED);
      if (machine.isUp()) {
        machine.wake().disconnect(machine.clockUs(), session);
      }
    }
  }

  final void handle(Request request) {
    machine.wake().handle(machine.clockUs(), session, request);
  }
}

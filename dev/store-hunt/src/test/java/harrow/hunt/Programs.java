package harrow.hunt;

import static harrow.hunt.Fact.Reader.CONSUMER;
import static harrow.hunt.Fact.Reader.FOLLOWER;
import static harrow.hunt.World.GROUP;
import static harrow.protocol.station.Agenda.MS;

import harrow.node.clients.KeptNotice;
import harrow.node.clients.KeptRequest;
import harrow.node.clients.Notice;
import harrow.node.clients.StoreNotice;
import harrow.node.clients.StoreRequest;
import harrow.protocol.api.Event;
import harrow.store.LiveRecord;
import harrow.store.PostReader;
import harrow.store.SignedRecord;
import harrow.store.kept.Cursor;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** The clients that every device runs: a sender, a consumer, a follower and a watcher. */
final class Programs {
  final List<Client> connected = new ArrayList<>();
  Sender sender;
  boolean watchesAfterHeal;

  private final Machine machine;

  /** The follower keeps it with its own work, so it outlasts the node's disk. */
  private Cursor followed = Cursor.START;

  Programs(Machine machine) {
    this.machine = machine;
  }

  boolean areAttached() {
    return sender != null && machine.isUp();
  }

  void attach() {
    if (sender == null && machine.isUp()) {
      machine.note(Fact.Change.ATTACHED);
      watch();
      new Subscriber(machine).join("sub");
      new Follower(machine).ask(new KeptRequest.Follow(GROUP, "follow", followed));
      sender = new Sender(machine);
      sender.join("");
    }
  }

  private void watch() {
    Client watcher = new Watcher(machine);
    watcher.join("");
    watcher.ask(new StoreRequest.Watch(GROUP));
  }

  void detach() {
    if (sender != null) {
      sender = null;
      connected.forEach(Client::close);
      connected.clear();
      machine.note(Fact.Change.DETACHED);
    }
  }

  private static String deviceOf(String member) {
    return member.substring(0, member.lastIndexOf('/'));
  }

  private static final class Subscriber extends Client {
    /** Its work on a message takes so long, so that some are told and never acknowledged. */
    private static final long WORK_US = 100 * MS;

    Subscriber(Machine machine) {
      super(machine);
    }

    @Override
    void hear(Notice notice) {
      if (notice instanceof Notice.Message(Event.Message it) && LivePost.isIn(it.payload())) {
        LivePost live = LivePost.of(it.payload());
        take(live.id(deviceOf(it.from())), live.post(), true);
      }
    }

    @Override
    void hear(String ref, KeptNotice.News news) {
      if (news instanceof KeptNotice.Told(PostReader.Message message)) {
        take(message.id(), message.post(), false);
      } else if (news instanceof KeptNotice.Told(PostReader.Gap gap)) {
        note(new Fact.Gap(CONSUMER, gap.authors(), gap.reason()));
        askSoon(new KeptRequest.Ack(GROUP, "", null, null, gap.cursor()));
      }
    }

    private void take(MessageId id, Post post, boolean live) {
      String label = labelOf(post.body().payload());
      note(new Fact.Told(CONSUMER, label, id.text(), live, false));
      after(
          WORK_US,
          () -> {
            note(new Fact.Acknowledged(label));
            ask(new KeptRequest.Ack(GROUP, "", null, id, null));
          });
    }
  }

  private final class Follower extends Client {
    Follower(Machine machine) {
      super(machine);
    }

    @Override
    void hear(String ref, KeptNotice.News news) {
      switch (news) {
        case KeptNotice.Told(PostReader.Message it) -> {
          String label = labelOf(it.post().body().payload());
          note(new Fact.Told(FOLLOWER, label, it.id().text(), !it.late(), it.unordered()));
          followed = it.cursor();
        }
        case KeptNotice.Told(PostReader.Gap gap) -> {
          note(new Fact.Gap(FOLLOWER, gap.authors(), gap.reason()));
          followed = gap.cursor();
        }
        case KeptNotice.End(Cursor cursor, var _, var _) -> {
          note(new Fact.Following());
          followed = cursor;
        }
        default -> {}
      }
    }
  }

  private final class Watcher extends Client {
    Watcher(Machine machine) {
      super(machine);
    }

    @Override
    void hear(Notice notice) {
      switch (notice) {
        case Notice.View it -> {
          Event.View view = it.view();
          var devices = new TreeSet<>(view.members().stream().map(Programs::deviceOf).toList());
          note(
              new Fact.View(
                  view.view().substring(0, 8), devices, view.joined().contains(view.me())));
          if (watchesAfterHeal
              && view.joined().stream().anyMatch(each -> !deviceOf(each).equals(Strain.VAN))) {
            watchesAfterHeal = false;
            after(0, Programs.this::watch);
          }
        }
        case Notice.Message(Event.Message it)
            when it.payload().stored() && !LivePost.isIn(it.payload()) ->
            see(LiveRecord.of(it.payload()).record(), true);
        // The socket gives only the key and the stamp of one that is dropped.
        case Notice.FromStore(String _, StoreNotice.Value(var it))
            when it.dropped() && it.record().lacksPayload() ->
            note(new Fact.Value(it.record().draft().key(), it.record().stamp().text(), "", false));
        case Notice.FromStore(String _, StoreNotice.Value it) -> see(it.value().record(), false);
        case Notice.FromStore it when it.notice() == StoreNotice.Mark.CAUGHT_UP ->
            note(new Fact.CaughtUp());
        default -> {}
      }
    }

    private void see(SignedRecord record, boolean live) {
      String label =
          record.erased() || record.draft().payload().bytes().length == 0
              ? ""
              : labelOf(record.draft().payload());
      note(new Fact.Value(record.draft().key(), record.stamp().text(), label, live));
    }
  }
}

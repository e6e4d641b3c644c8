package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.store.PostReader;
import harrow.store.Receipts;
import harrow.store.Replica;
import harrow.store.kept.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One client's request to read kept messages, their receipts or a file, until its last answer. */
abstract class Inquiry<T> extends PageFeed<T> {
  final Session session;
  final String ref;
  private boolean ended;

  private Inquiry(StoreDesk desk, Session session, KeptRequest request) {
    super(desk, request.group());
    this.session = session;
    ref = request.ref();
  }

  @Override
  List<Session> clients() {
    return isOver() ? List.of() : List.of(session);
  }

  void end() {
    ended = true;
    setOwed(false);
  }

  /** Says whether the client is still waiting to hear what the disk holds. */
  void setOwed(boolean isOwed) {
    session.setAwaited(this, isOwed);
  }

  boolean isOver() {
    return ended || !session.isConnected();
  }

  void tell(KeptNotice.News news) {
    if (!ended) {
      session.tell(new Notice.FromStore(group, new KeptNotice(ref, news)));
    }
    if (news instanceof KeptNotice.End || news instanceof KeptNotice.Tallied) {
      setOwed(false);
    }
  }

  @Override
  void onFailure(String reason) {
    if (!ended) {
      session.tell(new Notice.Rejected(reason, group, ref));
    }
    end();
  }

  /** A subscription ends with its connection, and its client may take it up at the next. */
  boolean isSubscription() {
    return false;
  }

  /** The node reads its disk no more. */
  void onStopped() {
    if (!isSubscription()) {
      onFailure(Switchboard.STOPPING);
    }
    end();
  }

  /** Lists all that is held, by time. */
  static final class Log extends Inquiry<PostReader.Page<PostReader.Moment>> {
    private PostReader.Moment next = PostReader.Moment.START;

    Log(StoreDesk desk, Session session, KeptRequest.Log request) {
      super(desk, session, request);
    }

    @Override
    Function<Replica, PostReader.Page<PostReader.Moment>> nextPage(long maxBytes) {
      PostReader.Moment after = next;
      return replica -> replica.kept().reader().log(after, maxBytes);
    }

    @Override
    long weigh(PostReader.Page<PostReader.Moment> page) {
      return Weights.of(page);
    }

    @Override
    boolean onPage(PostReader.Page<PostReader.Moment> page) {
      List<PostReader.Gap> gaps = new ArrayList<>();
      for (PostReader.Entry entry : page.entries()) {
        switch (entry) {
          case PostReader.Message _ -> tell(new KeptNotice.Told(entry));
          case PostReader.Gap gap -> gaps.add(gap);
        }
      }
      next = page.next();
      if (page.last()) {
        tell(new KeptNotice.End(null, gaps, desk.outputs.failureOf(group)));
        end();
      }
      return !page.last();
    }
  }

  /** Tells all after a cursor, and then each new arrival. */
  static final class Follow extends Inquiry<PostReader.Page<Cursor>> {
    private @Nullable Cursor cursor;
    private boolean upToDate;
    private boolean failed;

    Follow(StoreDesk desk, Session session, KeptRequest.Follow request) {
      super(desk, session, request);
      cursor = request.after();
    }

    @Override
    boolean isSubscription() {
      return true;
    }

    @Override
    Function<Replica, PostReader.Page<Cursor>> nextPage(long maxBytes) {
      Cursor after = cursor;
      return replica -> replica.kept().reader().after(after, maxBytes);
    }

    @Override
    long weigh(PostReader.Page<Cursor> page) {
      return Weights.of(page);
    }

    @Override
    boolean onPage(PostReader.Page<Cursor> page) {
      page.entries().forEach(entry -> tell(new KeptNotice.Told(entry)));
      cursor = page.next();
      if (page.last() && !upToDate) {
        upToDate = true;
        tell(new KeptNotice.End(cursor));
      }
      if (page.last() && desk.outputs.failureOf(group) instanceof String reason) {
        onFailure(reason);
      } else if (page.last() && failed) {
        failed = false;
        tell(new KeptNotice.End(cursor));
      }
      return !page.last();
    }

    @Override
    void onFailure(String reason) {
      if (!failed) {
        tell(new KeptNotice.Failed(reason));
      }
      failed = true;
    }
  }

  /** Tells who has a message, once or at each change. */
  static final class Tallies extends Inquiry<Receipts.Tally> {
    /** Receipts come in bursts, and a client may follow hundreds of messages. */
    private static final long GAP_US = 200 * MS;

    private final KeptRequest.Receipts request;
    private Receipts.@Nullable Tally last;
    private long readUs = NEVER;

    Tallies(StoreDesk desk, Session session, KeptRequest.Receipts request) {
      super(desk, session, request);
      this.request = request;
    }

    @Override
    boolean isSubscription() {
      return request.follow();
    }

    @Override
    Function<Replica, Receipts.Tally> nextPage(long maxBytes) {
      return replica -> replica.kept().receipts().of(request.id());
    }

    @Override
    long weigh(Receipts.Tally page) {
      return new KeptNotice(ref, new KeptNotice.Tallied(request.id(), page)).weight();
    }

    @Override
    boolean onPage(Receipts.Tally tally) {
      if (!tally.equals(last)) {
        tell(new KeptNotice.Tallied(request.id(), tally));
      }
      last = tally;
      readUs = desk.nowUs();
      if (!request.follow() || tally.waiting().isEmpty()) {
        end();
      }
      return false;
    }

    @Override
    long advance(long nowUs) {
      if (readUs == NEVER) {
        return super.advance(nowUs);
      }
      long renewUs = readUs + Receipts.INTEREST_US / 2;
      if (nowUs >= renewUs) {
        readUs = NEVER;
        onChanged();
        return super.advance(nowUs);
      }
      return nowUs < readUs + GAP_US ? readUs + GAP_US : Math.min(renewUs, super.advance(nowUs));
    }
  }

  /** Gives the next bytes of a file. */
  static final class Download extends Inquiry<PostReader.Slice> {
    private final KeptRequest.Download request;

    Download(StoreDesk desk, Session session, KeptRequest.Download request) {
      super(desk, session, request);
      this.request = request;
    }

    @Override
    Function<Replica, PostReader.Slice> nextPage(long maxBytes) {
      return replica -> replica.kept().reader().file(request.id(), request.part());
    }

    @Override
    long weigh(PostReader.Slice page) {
      return page.bytes().length;
    }

    @Override
    boolean onPage(PostReader.Slice slice) {
      tell(new KeptNotice.Downloaded(slice));
      end();
      return false;
    }
  }
}

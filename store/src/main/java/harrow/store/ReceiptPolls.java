package harrow.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Identity;
import harrow.protocol.bulk.Piece;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Digest;
import harrow.store.kept.Receipt;
import harrow.store.kept.Spans;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries polls out over the neighbours, and each answer back the way that its poll came. They ask
 * for receipts (H7), or for an author's {@link Listing} (H6).
 */
final class ReceiptPolls {
  /** A poll can overtake its message, so a member waits this long for that before it answers. */
  private static final long PATIENCE_US = 2 * SECOND;

  /** Overflow forgets the oldest, whose answers are then dropped. */
  private static final int MAX_POLLS = 1024;

  /** Each costs a signature, so a neighbour's polls of each topic beyond this are dropped. */
  private static final int MAX_POLLS_A_SECOND = 200;

  /** Overflow forgets the oldest, whose asker will ask again. */
  private static final int MAX_EARLY = 64;

  /** It stands where a receipt has the length of its device's name. */
  private static final int LISTING = 0;

  private static final int AGE = 1;
  private static final int REPEAT = 2;

  /** Whoever asks this node's own polls, and has what those of others ask for. */
  interface Client {
    void onReceipt(Digest feed, long askedSeq, Receipt receipt);

    /** It is null if the author's disk fails or hangs, or an older build was on the way. */
    void onListing(Digest feed, Listing.Question asked, @Nullable Listing listing);

    /** It is null if the disk cannot be read. */
    @Nullable Listing answer(Listing.Question question);

    /** How old that message is known to be at least. */
    long ageMsOf(Digest feed, long seq);

    void onAge(Digest feed, long seq, long ageMs);

    /** It is empty until that message has come. */
    Optional<Boolean> isSurelyRepeat(Digest feed, long seq);

    void onRepeat(Digest feed, long seq, String member, boolean isSure);
  }

  /** It came from no neighbour if it is this node's own. */
  private static final class Poll {
    final @Nullable Partner from;
    final Digest feed;
    final long seq;
    final long dueUs;
    int answersLeft;
    boolean isPressing;
    Listing.@Nullable Question question;

    Poll(@Nullable Partner from, Digest feed, long seq, long dueUs, int answersLeft) {
      this.from = from;
      this.feed = feed;
      this.seq = seq;
      this.dueUs = dueUs;
      this.answersLeft = answersLeft;
    }

    void answer(byte[] answer) {
      if (from != null) {
        from.send(isPressing ? Piece.Topic.PRESSING_ANSWER : Piece.Topic.ANSWER, 0, answer);
      }
    }
  }

  private record Came(Partner from, PollMessage message, boolean isPressing) {}

  private final Identity me;
  private final Records records;
  private final Exchange exchange;
  private final Client client;
  private final SequencedMap<Long, Poll> seen = new LinkedHashMap<>();
  private final Map<Long, Poll> unanswered = new LinkedHashMap<>();
  private final Map<List<Object>, Integer> counts = new HashMap<>();

  /** Those whose senders are in a view that this node has yet to enter. */
  private final List<Came> early = new ArrayList<>();

  private long countedSinceUs;

  ReceiptPolls(Identity me, Records records, Exchange exchange, Client client) {
    this.me = me;
    this.records = records;
    this.exchange = exchange;
    this.client = client;
  }

  SequencedCollection<?> cache() {
    return seen.sequencedKeySet();
  }

  /** Asks those members of the view what they have of the feed, and returns how many they are. */
  int ask(Digest feed, long seq, Predicate<String> whom) {
    return ask(feed, seq, whom, null, false);
  }

  /** The same for a reader that waits for that message. */
  void askHolders(Digest feed, long seq, Predicate<String> whom) {
    var _ = ask(feed, seq, whom, null, true);
  }

  /** Asks the author of that message what it has for this node between those times. */
  void askAuthor(Feed feed, long seq, long afterUs, long upToUs) {
    var _ =
        ask(
            feed.id,
            seq,
            feed.author.name()::equals,
            new Listing.Question(me.name(), afterUs, upToUs),
            true);
  }

  /** Asks who knows that message to be older than that. The others do not answer. */
  void askAge(Feed feed, long seq, long ageUs) {
    var _ =
        ask(
            feed.id,
            seq,
            name -> !name.equals(me.name()),
            Listing.Question.ofAge(me.name(), ageUs),
            true);
  }

  /** Asks those members whether they know that message for a repeat. */
  void askIfRepeat(Digest feed, long seq, Predicate<String> whom) {
    var _ = ask(feed, seq, whom, Listing.Question.ofRepeat(me.name()), true);
  }

  private int ask(
      Digest feed,
      long seq,
      Predicate<String> whom,
      Listing.@Nullable Question question,
      boolean isPressing) {
    List<String> members = exchange.view().members();
    BitSet places = new BitSet();
    IntStream.range(0, members.size())
        .filter(place -> whom.test(members.get(place)))
        .forEach(places::set);
    int asked = places.cardinality();
    if (asked > 0) {
      Poll poll = new Poll(null, feed, seq, 0, asked);
      poll.question = question;
      poll.isPressing = isPressing;
      spread(records.shelf.posts().random(), poll, places);
    }
    return asked;
  }

  private void spread(long id, Poll poll, BitSet places) {
    seen.put(id, poll);
    if (seen.size() > MAX_POLLS) {
      unanswered.remove(seen.pollFirstEntry().getKey());
    }
    List<String> members = exchange.view().members();
    var message =
        new PollMessage(id, exchange.view().id(), poll.feed, poll.seq, places, poll.question);
    List<Partner> onward =
        exchange.partners().stream().filter(partner -> !partner.equals(poll.from)).toList();
    List<Partner> asked =
        onward.stream().filter(partner -> message.asks(partner.neighbour.name(), members)).toList();
    if (poll.question != null) {
      onward = poll.question.isOfListing() ? towards(places, onward) : onward;
    }
    (asked.size() == places.cardinality() ? asked : onward)
        .forEach(partner ->
            partner.send(
                poll.isPressing ? Piece.Topic.PRESSING_POLL : Piece.Topic.POLL,
                0,
                message.encode()));
  }

  /** Those whose echoes came from one of these members, or else all. */
  private List<Partner> towards(BitSet places, List<Partner> all) {
    List<Partner> known =
        all.stream()
            .filter(each -> !each.isHung() && each.sources().view() == exchange.view().id())
            .filter(each -> each.sources().members().intersects(places))
            .toList();
    return known.isEmpty() ? all : known;
  }

  void onPoll(Partner from, Reader in, boolean isPressing) {
    Came came = new Came(from, PollMessage.read(in), isPressing);
    if (records.nowUs() - countedSinceUs >= SECOND) {
      countedSinceUs = records.nowUs();
      counts.clear();
    }
    if (seen.containsKey(came.message.id())
        || counts.merge(List.of(from, isPressing), 1, Integer::sum) > MAX_POLLS_A_SECOND
        || take(came)) {
      return;
    }
    early.add(came);
    if (early.size() > MAX_EARLY) {
      early.removeFirst();
    }
  }

  void onNeighbours() {
    early.removeIf(each ->
        seen.containsKey(each.message.id())
            || !exchange.partners().contains(each.from)
            || take(each));
  }

  /** A poll outlasts its view. Returns false if this node knows nothing of that view. */
  private boolean take(Came came) {
    if (!(exchange.echo.find(came.message.view()) instanceof Echo.Past its)) {
      return false;
    }
    answerAndSpread(came.from, came.message.in(exchange.view(), its.members()), came.isPressing);
    return true;
  }

  private void answerAndSpread(Partner from, PollMessage message, boolean isPressing) {
    long id = message.id();
    BitSet places = message.places();
    long nowUs = records.nowUs();
    Poll poll =
        new Poll(from, message.feed(), message.seq(), nowUs + PATIENCE_US, places.cardinality());
    poll.question = message.question();
    poll.isPressing = isPressing;
    List<String> members = exchange.view().members();
    if (message.asks(me.name(), members)) {
      places.clear(members.indexOf(me.name()));
      if (poll.question != null && poll.question.isOfAge()) {
        long ageMs = client.ageMsOf(poll.feed, poll.seq);
        if (ageMs * MS > poll.question.afterUs()) {
          poll.answer(new Writer(16).id(id).u8(AGE).number(ageMs).toBytes());
        }
      } else if (poll.question != null && poll.question.isOfRepeat()) {
        client
            .isSurelyRepeat(poll.feed, poll.seq)
            .map(isSure -> new Writer(64).id(id).u8(REPEAT).text(me.name()).flag(isSure).toBytes())
            .ifPresent(poll::answer);
      } else if (poll.question != null) {
        Writer out = new Writer(128).id(id);
        if (client.answer(poll.question) instanceof Listing listing) {
          listing.write(out.u8(LISTING));
        }
        poll.answer(out.toBytes());
      } else {
        unanswered.put(id, poll);
      }
    }
    spread(id, poll, places);
  }

  void onAnswer(byte[] answer) {
    Reader in = new Reader(answer);
    if (seen.get(in.id()) instanceof Poll poll && poll.answersLeft > 0) {
      poll.answersLeft--;
      if (poll.from == null && poll.question != null && poll.question.isOfAge()) {
        // An earlier build answers with a listing.
        client.onAge(poll.feed, poll.seq, in.skips(AGE) ? LiveRecord.readAgeMs(in) : 0);
      } else if (poll.from == null && poll.question != null && poll.question.isOfRepeat()) {
        require(in.skips(REPEAT), "not what was asked");
        String member = in.text();
        if (exchange.view().members().contains(member)) {
          client.onRepeat(poll.feed, poll.seq, member, in.flag());
        }
      } else if (poll.from == null && poll.question != null) {
        client.onListing(poll.feed, poll.question, in.skips(LISTING) ? Listing.read(in) : null);
      } else if (poll.from == null) {
        client.onReceipt(poll.feed, poll.seq, Receipt.read(in));
      } else {
        poll.answer(answer);
      }
    }
  }

  /** Gives the answers that are due, and returns when more will be. */
  long advance(Feeds feeds) {
    unanswered
        .entrySet()
        .removeIf(each -> {
          Poll poll = each.getValue();
          Spans had = feeds.find(poll.feed) instanceof Feed feed ? feed.had : new Spans();
          boolean due = had.contains(poll.seq) || records.nowUs() >= poll.dueUs;
          if (due) {
            Writer out = new Writer(128).id(each.getKey());
            Receipt.sign(me, poll.feed, had, poll.seq).write(out);
            poll.answer(out.toBytes());
          }
          return due;
        });
    return unanswered.values().stream().mapToLong(poll -> poll.dueUs).min().orElse(NEVER);
  }
}

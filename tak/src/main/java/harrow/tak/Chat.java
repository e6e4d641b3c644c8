package harrow.tak;

import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.tak.Cot.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Shows the group's chat, and a notice for whatever has not come.
 *
 * <p>To a reader from the start, all chat that has expired is a gap, even if it was shown in its
 * day. So the server has a {@link Bookmark}. It reads the old chat from the start, and the gaps
 * only from there.
 */
final class Chat {
  /** The same words are not said again within this, since one loss can come as many gaps. */
  private static final Duration REPEAT = Duration.ofSeconds(10);

  /** So many notices of gaps are shown again after a restart. Overflow forgets the oldest. */
  private static final int MAX_GAPS = 64;

  private final Picture picture;
  private final Group group;
  private final Function<Cot, Source> sources;
  private final Duration keep;
  private final Unsaved disk;
  private final Consumer<String> log;
  private final SequencedMap<String, Bookmark.Notice> gaps = new LinkedHashMap<>();
  private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);
  private Runnable endOld = () -> {};
  private String cursor = "";
  private boolean isFollowing;
  private boolean hasFailed;
  private boolean isSaved = true;

  Chat(
      Picture picture,
      Group group,
      Function<Cot, Source> sources,
      Duration keep,
      Unsaved disk,
      Consumer<String> log) {
    this.picture = picture;
    this.group = group;
    this.sources = sources;
    this.keep = keep;
    this.disk = disk;
    this.log = log;
  }

  void start(Bookmark from) {
    cursor = from.cursor();
    from.notices().stream().filter(this::show).forEach(each -> gaps.put(each.text(), each));
    if (cursor.isEmpty()) {
      follow();
    } else {
      endOld = group.follow("", this::onOld);
    }
  }

  private void follow() {
    if (!isFollowing) {
      isFollowing = true;
      var _ = group.follow(cursor, this::onNew);
    }
  }

  private void onOld(KeptEvent event) {
    switch (event) {
      case KeptEvent.Arrived(KeptMessage message, String _) -> show(message);
      case KeptEvent.UpToDate _ -> {
        endOld.run();
        follow();
      }
      case KeptEvent.Failed _ -> follow();
      case KeptEvent.Expired _, KeptEvent.Live _ -> {}
    }
  }

  private void onNew(KeptEvent event) {
    switch (event) {
      case KeptEvent.Arrived(KeptMessage message, String next) -> {
        show(message);
        moveTo(next);
      }
      case KeptEvent.Expired gap -> {
        onGap(
            "Some chat from %s has not come (%s)."
                .formatted(String.join(", ", gap.authors()), gap.reason()));
        moveTo(gap.cursor());
      }
      case KeptEvent.UpToDate(String _, String next) -> {
        if (hasFailed) {
          announce("The node has recovered, and is given any chat that it lacks.");
        }
        hasFailed = false;
        moveTo(next);
      }
      case KeptEvent.Failed(String _, String reason) -> {
        if (!hasFailed) {
          announce("Some chat may not have come: " + reason + ".");
        }
        hasFailed = true;
      }
      case KeptEvent.Live _ -> throw new IllegalStateException("a follower is told nothing live");
    }
  }

  private void show(KeptMessage message) {
    CotParser.find(message.payload(), Set.of(Kind.CHAT))
        .ifPresent(line -> picture.show(line, sources.apply(line), message.expiresIn()));
  }

  private void onGap(String text) {
    Bookmark.Notice notice = new Bookmark.Notice(Instant.now(), text);
    if (!(gaps.get(text) instanceof Bookmark.Notice last)
        || Duration.between(last.at(), notice.at()).abs().compareTo(REPEAT) > 0) {
      log.accept(text);
      var _ = show(notice);
      gaps.putLast(text, notice);
      isSaved = false;
      if (gaps.size() > MAX_GAPS) {
        gaps.pollFirstEntry();
      }
    }
  }

  /** Says something to every client, and to those that connect while chat is kept. */
  void announce(String text) {
    log.accept(text);
    var _ = show(new Bookmark.Notice(Instant.now(), text));
  }

  /** Returns false if it is older than any chat. */
  private boolean show(Bookmark.Notice notice) {
    Duration left = keep.minus(Duration.between(notice.at(), Instant.now()));
    if (left.isPositive()) {
      picture.show(
          new Cot(Kind.CHAT, "", keep, OwnEvents.notice(notice.text(), notice.at())),
          Source.ELSEWHERE,
          left);
    }
    return left.isPositive();
  }

  private void moveTo(String next) {
    isSaved &= next.equals(cursor);
    cursor = next;
  }

  /** Saves the bookmark if it has moved. An old one costs at most a needless notice. */
  void tick() {
    if (!isSaved && saving.isDone()) {
      isSaved = true;
      saving = disk.save(new Bookmark(cursor, List.copyOf(gaps.values())));
    }
  }

  /** Whether a stop would lose nothing of the bookmark. */
  boolean isSaved() {
    tick();
    return isSaved && saving.isDone();
  }
}

package harrow.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;

/** All open pages. It wakes them for news, and shows them that it is alive. */
final class Readers {
  /** News goes at once. What follows it within this time shares one write to each phone. */
  private static final int REST_MS = 100;

  /** A page that has missed a few beats stops showing the group as heard: see page/link.js. */
  private static final int BEAT_MS = 2000;

  /** So often in a beat it looks for withdrawals, which are to close a page within a second. */
  private static final int LOOKS_IN_BEAT = 4;

  /** Overflow closes that person's oldest, which is most likely one that a sleeping phone left. */
  private static final int MOST_EACH = 8;

  private final List<Reader> all = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService thread;
  private long looks;
  private boolean hasNews;
  private boolean isTelling;

  Readers(ScheduledExecutorService thread) {
    this.thread = thread;
  }

  void start() {
    int lookMs = BEAT_MS / LOOKS_IN_BEAT;
    var _ = thread.scheduleWithFixedDelay(this::look, lookMs, lookMs, MILLISECONDS);
  }

  private void look() {
    boolean isBeat = ++looks % LOOKS_IN_BEAT == 0;
    for (Reader reader : all) {
      if (reader.isStillInvited() && isBeat) {
        reader.pump(true);
      }
    }
  }

  void add(Reader reader) {
    all.add(reader);
    reader.channel.closeFuture().addListener(_ -> all.remove(reader));
    List<Reader> own = all.stream().filter(each -> each.person.equals(reader.person)).toList();
    if (own.size() > MOST_EACH && !reader.person.isOperator()) {
      drop(own.getFirst());
    }
  }

  void wake() {
    hasNews = true;
    if (!isTelling) {
      isTelling = true;
      thread.execute(this::tell);
    }
  }

  private void tell() {
    isTelling = hasNews;
    if (hasNews) {
      hasNews = false;
      all.forEach(reader -> reader.pump(false));
      var _ = thread.schedule(this::tell, REST_MS, MILLISECONDS);
    }
  }

  private void drop(Reader reader) {
    all.remove(reader);
    var _ = reader.channel.close();
  }
}

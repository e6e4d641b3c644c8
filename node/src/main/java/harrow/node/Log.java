package harrow.node;

import harrow.protocol.api.Event;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** One line for each thing that an operator may ask about later. Never a key or a payload. */
public final class Log {
  private final Spool out;

  public Log(PrintStream out) {
    this.out = new Spool(out);
  }

  public void warn(String text) {
    info("warning: " + text);
  }

  void info(String text) {
    out.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + plain(text));
  }

  /** See {@link Spool#drain}. */
  public void drain() {
    out.drain();
  }

  void drain(Duration timeLeft) {
    out.drain(timeLeft);
  }

  /** Names come from other devices, and must not forge a line or drive a terminal. */
  private static String plain(String text) {
    char[] chars = text.toCharArray();
    for (int i = 0; i < chars.length; i++) {
      if (Character.isISOControl(chars[i]) || Character.getType(chars[i]) == Character.FORMAT) {
        chars[i] = '?';
      }
    }
    return new String(chars);
  }

  void unlisted(String group, String device) {
    warn(
        ("unlisted group=" + group + " device=" + device)
            + ": it keeps taking part without coming into a view, which can hold the group up."
            + " It may be hostile, or be kept out by a fault or by another device. Look at its"
            + " `harrow status`; if you cannot account for it, revoke it with `harrow ca revoke`.");
  }

  public void record(Event event) {
    if (event instanceof Event.View view) {
      info(
          ("view group=" + view.group())
              + (" view=" + view.view())
              + (" members=" + view.members().size())
              + (" key_id=" + view.keyId())
              + (" cause=\"" + view.cause() + '"'));
    } else if (event instanceof Event.Forgery forgery) {
      warn(
          ("forgery group=" + forgery.group())
              + (" view=" + forgery.view())
              + (" seq=" + forgery.seq())
              + (" from=" + forgery.from())
              + ": that member disowns the message, or with seq=0 the view's order. Another member is lying.");
    } else if (event instanceof Event.Left left) {
      info(
          ("left group=" + left.group())
              + (" confirmed=" + left.confirmed())
              + (" reason=\"" + left.reason() + '"'));
    }
  }
}

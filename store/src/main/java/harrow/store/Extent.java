package harrow.store;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Addendum;

/** How far a feed has gone, as it concerns the devices that its list leaves out (H11). */
final class Extent {
  Addendum addendum = Addendum.NONE;

  /** Its last message that this node has heard of, and a time by which that had been sent. */
  long lastSeq;

  long lastSentUs;

  /** Up to this number it is settled whether this device gets a gap for having been left out. */
  long judgedSeq;

  /** The first that is for this device, if any is. */
  long ownFromSeq = 1;

  /** If this node is its author, the {@link GroupStorage#boot} in which it was written. */
  long boot;

  /** Returns whether that message is later than any that was known. */
  boolean reach(long seq, long sentByUs) {
    if (seq <= lastSeq) {
      return false;
    }
    lastSeq = seq;
    lastSentUs = sentByUs;
    return true;
  }

  long ageMs(long nowUs) {
    return Math.clamp((nowUs - lastSentUs) / MS, 0, LiveRecord.MAX_AGE_MS);
  }

  /** Adds to the feed's state in a reply. */
  void tell(Writer out, long nowUs, boolean withAddendum) {
    out.number(lastSeq).number(ageMs(nowUs));
    out.blob((withAddendum ? addendum : Addendum.NONE).encoded());
  }

  void write(Writer out, long epochUs) {
    out.blob(addendum.encoded()).number(lastSeq).id(lastSentUs + epochUs);
    out.number(judgedSeq).number(ownFromSeq).id(boot);
  }

  /** A note of an earlier build ends before it. */
  void read(Reader in, long epochUs) {
    if (in.remaining() > 0) {
      addendum = new Addendum(in.blob());
      lastSeq = in.number();
      lastSentUs = in.id() - epochUs;
      judgedSeq = in.number();
      ownFromSeq = in.number();
      boot = in.id();
    }
  }
}

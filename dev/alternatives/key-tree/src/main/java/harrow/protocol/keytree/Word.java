package harrow.protocol.keytree;

import harrow.protocol.roster.Roster;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** What neighbours in the roll call's tree tell each other while they build level by level. */
sealed interface Word {
  void write(Writer out);

  static Word read(Reader in) {
    return switch (in.u8()) {
      case 0 -> new Outline(in.blob());
      case 1 -> new Begin(in.blob(), in.upTo(Roster.MAX_MEMBERS));
      case 2 ->
          new NodeKey(
              new Span(in.upTo(Roster.MAX_MEMBERS), in.upTo(Roster.MAX_MEMBERS)),
              in.raw(Step.KEY_BYTES));
      case 3 -> new Failed();
      default -> throw new MalformedException("unknown word");
    };
  }

  /** Up, just before the answer: how far below the sender each member of its branch is. */
  record Outline(byte[] depths) implements Word {
    @Override
    public void write(Writer out) {
      out.u8(0).blob(depths);
    }
  }

  /** Down, when the roll call is over: the whole outline, and the receiver's place in it. */
  record Begin(byte[] depths, int place) implements Word {
    @Override
    public void write(Writer out) {
      out.u8(1).blob(depths).number(place);
    }
  }

  /** The blinded key of a node. */
  record NodeKey(Span node, byte[] blinded) implements Word {
    @Override
    public void write(Writer out) {
      out.u8(2).number(node.from()).number(node.to()).raw(blinded);
    }
  }

  /** Up: a member was lost before it had done its part. */
  record Failed() implements Word {
    @Override
    public void write(Writer out) {
      out.u8(3);
    }
  }
}

package harrow.protocol.membership;

import harrow.protocol.frame.Proof;
import harrow.protocol.keytree.Witness;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes, checks and sums the proofs on one subject, at a member of the view in question (V17). */
record Testimony(long subject, Witness witness) {
  private static final String KIND = "proof";

  /**
   * What a proof says.
   *
   * @param places members that will never send in the view again
   * @param departed members that have left it
   */
  record Statement(BitSet places, BitSet departed) {}

  /** That members have answered a roll call from that view. */
  static Testimony ofAnswers(View view) {
    return new Testimony(view.id(), view.witness());
  }

  /** A member's word for itself. */
  Proof by(int place, BitSet departed) {
    BitSet one = new BitSet();
    one.set(place);
    return prove(new Statement(one, departed));
  }

  /** What the true ones on this subject add up to. If there is none, it speaks for nobody. */
  Statement sum(List<Proof> proofs) {
    BitSet places = new BitSet();
    BitSet departed = new BitSet();

    for (Proof proof : proofs) {
      if (open(proof) instanceof Statement said && !said.places.isEmpty()) {

        places.or(said.places);
        departed.or(said.departed);
      }
    }
    return new Statement(places, departed);
  }

  /** Puts their sum in the place of those on this subject. It goes first, so is never overflow. */
  List<Proof> condense(List<Proof> proofs) {
    if (!Proof.anyIsAbout(proofs, subject)) {
      return proofs;
    }
    List<Proof> fewer = new ArrayList<>(List.of(prove(sum(proofs))));
    proofs.stream().filter(proof -> proof.subject() != subject).forEach(fewer::add);
    return fewer;
  }

  Proof prove(Statement said) {
    byte[] bytes = new Writer(16).bits(said.places).bits(said.departed).toBytes();
    byte[] tag = witness.tag(KIND, subjectBytes(), bytes);
    return new Proof(subject, new Writer(32).raw(tag).raw(bytes).toBytes());
  }

  private @Nullable Statement open(Proof proof) {
    if (proof.subject() != subject) {
      return null;
    }
    try {
      Reader body = new Reader(proof.body());
      byte[] tag = body.raw(Witness.TAG_BYTES);
      byte[] bytes = body.raw(body.remaining());
      Reader in = new Reader(bytes);
      return witness.isTrue(tag, KIND, subjectBytes(), bytes)
          ? new Statement(in.bits(Roster.MAX_MEMBERS), in.bits(Roster.MAX_MEMBERS))
          : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  private byte[] subjectBytes() {
    return new Writer(Long.BYTES).id(subject).toBytes();
  }
}

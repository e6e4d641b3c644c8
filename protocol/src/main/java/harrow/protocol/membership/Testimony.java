package harrow.protocol.membership;

import harrow.protocol.frame.Proof;
import harrow.protocol.keytree.Witness;
import harrow.protocol.ordering.View;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Makes, checks and sums the proofs on one subject, at a member of the view in question (V17). */
record Testimony(long subject, Witness witness) {
  private static final String KIND = "proof";

  /** That members have answered a roll call from that view. */
  static Testimony ofAnswers(View view) {
    return new Testimony(view.id(), view.witness());
  }

  /** That members have gone from that view to the next, and so have reached its cut. */
  static Testimony ofInstalls(View old, View next) {
    return new Testimony(old.id() ^ next.id(), old.witness());
  }

  /** A member's word for itself. */
  Proof by(int place, long delivered, BitSet departed) {
    BitSet one = new BitSet();
    one.set(place);
    return prove(one, delivered, departed);
  }

  /** One proof for all the true ones on this subject. If there is none, it speaks for nobody. */
  Proof sum(List<Proof> proofs) {
    BitSet places = new BitSet();
    BitSet departed = new BitSet();
    long delivered = 0;
    for (Proof proof : proofs) {
      if (proof.subject() == subject && !proof.places().isEmpty() && isTrue(proof)) {
        delivered = places.isEmpty() ? proof.delivered() : Math.min(delivered, proof.delivered());
        places.or(proof.places());
        departed.or(proof.departed());
      }
    }
    return prove(places, delivered, departed);
  }

  /** Puts their sum in the place of those on this subject. It goes first, so is never overflow. */
  List<Proof> condense(List<Proof> proofs) {
    if (!Proof.anyIsAbout(proofs, subject)) {
      return proofs;
    }
    List<Proof> fewer = new ArrayList<>(List.of(sum(proofs)));
    proofs.stream().filter(proof -> proof.subject() != subject).forEach(fewer::add);
    return fewer;
  }

  private Proof prove(BitSet places, long delivered, BitSet departed) {
    byte[] tag = witness.tag(KIND, statement(places, delivered, departed));
    return new Proof(subject, places, delivered, departed, tag);
  }

  private boolean isTrue(Proof proof) {
    return witness.isTrue(
        proof.tag(), KIND, statement(proof.places(), proof.delivered(), proof.departed()));
  }

  private byte[] statement(BitSet places, long delivered, BitSet departed) {
    return new Writer(32).id(subject).bits(places).number(delivered).bits(departed).toBytes();
  }
}

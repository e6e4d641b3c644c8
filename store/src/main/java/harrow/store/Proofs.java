package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Digest;
import harrow.store.kept.Post;
import harrow.store.kept.Proof;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that no message's proof rests on another's record (H4). A fetched run has one
 * signature, which its messages reach by the digests of those after them. For each block of numbers
 * a note has those digests and signatures, and like a feed's header it is on the disk twice.
 */
final class Proofs {
  /** Feeds' keys are random, so their blocks' ids do not meet. */
  private record Block(Feed feed, long index) {
    static Block of(Feed feed, long seq) {
      return new Block(feed, (seq - 1) / Proof.BLOCK);
    }

    List<Long> notes() {
      return List.of(feed.id.low() + index, feed.id.high() + index);
    }
  }

  /** What a proof needs of one message. The signature is empty unless a run ended with it. */
  private record Stub(Digest digest, byte[] signature) {}

  private final GroupStorage shelf;
  private final Format3Parity parity;

  /** The blocks that the open transaction has changed, with their new stubs by number. */
  private final Map<Block, Map<Long, Stub>> changed = new LinkedHashMap<>();

  Proofs(GroupStorage shelf) {
    this.shelf = shelf;
    parity = new Format3Parity(shelf);
  }

  /** It takes a proof, which has been checked, of the message with that number. */
  void add(Feed feed, long seq, Proof proof) {
    for (int i = 1; i <= proof.digests().size(); i++) {
      byte[] signature = i == proof.digests().size() ? proof.signature() : new byte[0];
      stubsToSave(feed, seq + i).put(seq + i, new Stub(proof.digests().get(i - 1), signature));
    }
  }

  void onExpired(Feed feed, Post post) {
    if (!post.isSigned() && post.isOfFormat3()) {
      parity.onExpired(feed, post.seq());
    } else if (!post.isSigned()) {
      onGone(feed, post.seq());
    }
  }

  /** That message may have been the last of its block to need a proof. */
  void onGone(Feed feed, long seq) {
    var _ = stubsToSave(feed, seq);
  }

  private Map<Long, Stub> stubsToSave(Feed feed, long seq) {
    return changed.computeIfAbsent(Block.of(feed, seq), _ -> new TreeMap<>());
  }

  /** The proof of a message that has no signature of its own. */
  @Nullable Proof of(HeldPost held) {
    Map<Long, Stub> stubs = read(Block.of(held.feed(), held.post().seq()));
    List<Digest> digests = new ArrayList<>();
    for (long seq = held.post().seq() + 1; stubs.get(seq) instanceof Stub stub; seq++) {
      digests.add(stub.digest);
      if (stub.signature.length > 0) {
        // An author that has signed two histories must not make this node seem to lie.
        Proof proof = new Proof(digests, stub.signature);
        return proof.proves(held.post(), held.feed().author, held.feed().id) ? proof : null;
      }
    }
    return null;
  }

  /** Only the next message itself proves one of format 3. This makes that again if it can. */
  @Nullable HeldPost afterOneOfFormat3(HeldPost held) {
    return held.post().isOfFormat3() ? parity.after(held) : null;
  }

  void save() {
    changed.forEach(this::save);
    changed.clear();
  }

  private void save(Block block, Map<Long, Stub> added) {
    if (!hasUnsigned(block)) {
      block.notes().forEach(id -> shelf.removeNote(NoteKinds.PROOFS, id));
    } else if (!added.isEmpty()) {
      Writer out = new Writer(2048);
      read(block).forEach((seq, stub) -> stub.digest.write(out.number(seq).blob(stub.signature)));
      block.notes().forEach(id -> shelf.putNote(NoteKinds.PROOFS, id, out.toBytes()));
    }
  }

  private boolean hasUnsigned(Block block) {
    boolean[] found = {false};
    long firstSeq = block.index * Proof.BLOCK + 1;
    shelf
        .posts()
        .inFeed(
            block.feed.key(),
            firstSeq,
            firstSeq + Proof.BLOCK,
            row -> {
              found[0] = !HeldPost.of(block.feed, row).post().isSigned();
              return !found[0];
            });
    return found[0];
  }

  /** Runs from different holders may overlap, and a signature that either brought is kept. */
  private Map<Long, Stub> read(Block block) {
    Map<Long, Stub> stubs = new TreeMap<>(changed.getOrDefault(block, Map.of()));
    for (long id : block.notes()) {
      if (shelf.note(NoteKinds.PROOFS, id) instanceof byte[] note) {
        for (Reader in = new Reader(note); in.remaining() > 0; ) {
          long seq = in.number();
          byte[] signature = in.blob();
          stubs.merge(
              seq,
              new Stub(Digest.read(in), signature),
              (added, saved) -> added.signature.length > 0 ? added : saved);
        }
        break;
      }
    }
    return stubs;
  }
}

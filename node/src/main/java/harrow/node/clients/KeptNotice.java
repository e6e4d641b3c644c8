package harrow.node.clients;

import harrow.store.Had;
import harrow.store.PostReader;
import harrow.store.Receipts;
import harrow.store.Tokens;
import harrow.store.kept.Cursor;
import harrow.store.kept.MessageId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one client is told of kept messages. The ref is that of its request, or null if it made
 * none.
 */
public record KeptNotice(@Nullable String ref, News news) implements StoreNotice {
  /** The matter of a notice. */
  public sealed interface News {}

  /** A send is on the disk. If it is a repeat, an earlier one with its token put it there. */
  public record Saved(MessageId id, long sentUs, Tokens.@Nullable Repeat repeat, boolean mayRepeat)
      implements News {
    public boolean isRepeat() {
      return repeat != null;
    }
  }

  public record Told(PostReader.Entry entry) implements News {}

  /**
   * All up to the cursor has been told. A listing has no cursor, and says what it lacks.
   *
   * @param failure why a listing may lack more than that
   */
  public record End(@Nullable Cursor cursor, List<PostReader.Gap> gaps, @Nullable String failure)
      implements News {
    public End(Cursor cursor) {
      this(cursor, List.of(), null);
    }
  }

  /** What the client's consumer had acknowledged when it joined. */
  public record HadEarlier(List<Had.Run> runs) implements News {}

  /** A follower will not be told of this live message, nor of others in its feed. */
  public record LiveOnly(MessageId id) implements News {}

  public record Tallied(MessageId id, Receipts.Tally tally) implements News {}

  public record Uploaded(long bytes) implements News {}

  public record Downloaded(PostReader.Slice slice) implements News {}

  /** The disk has failed, so kept messages may come late. The node keeps trying. */
  public record Failed(String reason) implements News {}

  @Override
  public long weight() {
    return (ref == null ? 0 : (long) Character.BYTES * ref.length())
        + switch (news) {
          case Told told -> told.entry.weight();
          case Tallied(MessageId _, Receipts.Tally tally) ->
              16L * (tally.stored().size() + tally.waiting().size());
          case HadEarlier had -> 64L * had.runs.size();
          case Downloaded downloaded -> downloaded.slice.bytes().length;
          case Saved _, End _, LiveOnly _, Uploaded _, Failed _ -> 0;
        };
  }
}

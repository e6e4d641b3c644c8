package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;

import harrow.store.Backdating;
import harrow.store.Draft;
import harrow.store.Stamp;
import harrow.store.Will;
import org.jspecify.annotations.Nullable;

/** What a client asks of the store. */
public sealed interface StoreRequest
    permits StoreRequest.Put,
        StoreRequest.Watch,
        StoreRequest.Claim,
        StoreRequest.Release,
        KeptRequest {
  String group();

  /**
   * Gives a key a value.
   *
   * @param send how its live message is to go
   * @param claim the name on whose behalf it is put, or empty
   * @param again the stamp of an earlier put whose live message is to be repeated, or null
   * @param date when the change was made, if not now
   */
  record Put(
      Request.Send send, Draft draft, String claim, @Nullable Stamp again, @Nullable Date date)
      implements StoreRequest {
    /** A time on the node's clock, and a value that the change's maker had seen by then. */
    public record Date(long atMs, @Nullable Stamp after) {
      /** Any age beyond this is as good as another, and might overflow. */
      private static final long OLDEST_MS = -(1L << 52);

      Backdating seenFrom(long nowUs) {
        return new Backdating(nowUs - Math.clamp(atMs, OLDEST_MS, nowUs / MS) * MS, after);
      }
    }

    public Put(Request.Send send, Draft draft, String claim, @Nullable Stamp again) {
      this(send, draft, claim, again, null);
    }

    @Override
    public String group() {
      return send.group();
    }
  }

  /** With {@code again}, a running watch goes on, and catches up with the present view. */
  record Watch(String group, boolean again) implements StoreRequest {
    public Watch(String group) {
      this(group, false);
    }
  }

  /** With {@code evenUnsaved}, the node holds it in memory for as long as its disk is full. */
  record Claim(String group, String ref, String name, @Nullable Will will, boolean evenUnsaved)
      implements StoreRequest {
    public Claim(String group, String ref, String name, @Nullable Will will) {
      this(group, ref, name, will, false);
    }
  }

  record Release(String group, String ref, String name, boolean fire) implements StoreRequest {}
}

package harrow.protocol.link;

import harrow.crypto.Credential;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All that the code which decides keys, views, order and outcomes may ask of a {@link Link}. It
 * shows no address, round trip, rate or window, so routes and congestion control can change beneath
 * it.
 */
public interface Channel {
  // Who the peer is. Safety rests on these.

  /** The name that the peer has proved, or until then, the one that it is sought by. */
  String name();

  /** Null until a handshake has proved one. */
  @Nullable Credential credential();

  /** The id of the peer's run, once it has a credential. */
  long run();

  // Frames, which arrive once until the link is reset (L1).

  /**
   * Queues a frame, whose array may be shared and is never changed. One that is too long is counted
   * and dropped, since the peer would reset the link for all its groups (V15).
   */
  void send(byte[] bytes, Urgency urgency);

  /**
   * Queues a small frame for the message lane, in place of any of that key that has not left yet.
   * On a thin uplink it waits a little for a packet that is going anyway (L5).
   */
  void post(long key, byte[] bytes);

  /** The same for a frame that is written only as it leaves, and can gather news until then. */
  void post(long key, Supplier<byte[]> frame);

  /** L19: sends a short frame once, if there is a session, and otherwise seeks one for the next. */
  void sendUnreliably(byte[] frame);

  /**
   * Sends what is queued without waiting for the rest of the inputs at hand, if it costs nothing.
   */
  void push();

  /**
   * V15: whether whatever is passed on for another node must wait, lest the queue overflow or hold
   * up every group.
   */
  boolean isFlooded();

  // Hints. A wrong one may cost time or a view, and never changes an answer.

  /** Whether it has missed answers, and may soon be given up (L7). */
  boolean isSuspect();

  /** Whether it has been given up, and has not answered since. */
  boolean isDown();

  /** O16: whether messages are taking seconds to cross it. It must be asked regularly. */
  boolean isBehind();

  /** Whether the peer is beyond this site's uplink, or may be. */
  boolean isFar();

  /** Whether it stays within the site, or leaves by an uplink that is known to be ample. */
  boolean isAmple();

  /** The peer is said to be that run now. If its session is with another, that is of no use. */
  void expectRun(long run);

  /** Asks the peer to answer, unless the uplink has no room for that. */
  void probeAtLeisure();

  /** Keeps the link under watch for a while, for a tree whose longest round trip is that. */
  void watch(long spanUs);

  /** Messages are waiting for what this link should bring, so a silence must be noticed soon. */
  void expect();
}

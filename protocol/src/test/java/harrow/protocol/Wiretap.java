package harrow.protocol;

import harrow.protocol.link.Link;
import harrow.protocol.link.Urgency;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import java.util.List;

/**
 * The one seam at which a test reads, changes and forges an engine's frames. It lies between the
 * links, which have decrypted and reassembled them, and everything that acts on them.
 */
public final class Wiretap {
  /** Returns the frames that the engine is to get in place of one from that peer. */
  public interface Interceptor {
    List<byte[]> replace(String from, byte[] frame);
  }

  private final Dispatcher dispatcher;
  private Interceptor chain = (_, frame) -> List.of(frame);

  public Wiretap(Engine engine) {
    dispatcher = engine.dispatcher();
  }

  /** It sees each frame first, and any earlier interceptor sees what it returns. */
  public void intercept(Interceptor interceptor) {
    Interceptor rest = chain;
    chain =
        (from, frame) ->
            interceptor.replace(from, frame).stream()
                .flatMap(each -> rest.replace(from, each).stream())
                .toList();
    dispatcher.intercept((link, in) ->
        chain.replace(link.name(), in.raw(in.remaining())).forEach(frame -> accept(link, frame)));
  }

  /** Hands the engine a frame as if that peer had sent it. No interceptor sees it. */
  public void inject(Contact from, byte[] frame) {
    accept(dispatcher.links.to(from), frame);
  }

  /** Sends any bytes to that peer as a frame, over the real link. */
  public void send(Contact to, byte[] frame, Urgency urgency) {
    dispatcher.links.to(to).send(frame, urgency);
  }

  private void accept(Link from, byte[] frame) {
    dispatcher.accept(from, new Reader(frame));
  }
}

package harrow.client;

/** A stream of answers from the node, which outlasts reconnections. */
public interface Subscription extends AutoCloseable {
  /** Ends it. */
  @Override
  void close();
}

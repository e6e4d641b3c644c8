package harrow.tak;

/** Where an event came from: a client's connection, or elsewhere. */
interface Source {
  /** The group, or the server itself. */
  Source ELSEWHERE = _ -> {};

  /** Says in its chat what has become of one of its events. */
  void tell(String notice);

  /**
   * Gives it what the map has under that uid, in place of a change of its own that is not there.
   */
  default void correct(String uid) {}

  default boolean isConnected() {
    return false;
  }
}

package harrow.tak;

/** Where an event came from: a client's connection, which is not given it back, or elsewhere. */
interface Source {
  /** The group, or the server itself. */
  Source ELSEWHERE = _ -> {};

  /** Says in its chat what has become of one of its events. */
  void tell(String notice);
}

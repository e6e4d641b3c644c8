package harrow.protocol.link;

/** A link's sequences of chunks (L1). None overtakes what the lane before it had queued earlier. */
enum Lane {
  EXPRESS,
  CONTROL,
  MESSAGES;

  boolean isInOrder() {
    return this != MESSAGES;
  }
}

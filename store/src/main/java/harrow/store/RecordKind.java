package harrow.store;

/** What a record is for. Each kind has a range of positions, and a share for each author. */
public enum RecordKind {
  /** A name is connected through the author. It is deleted at its expiry. */
  CLAIM(0),
  /** A key's value or its clearing. At its expiry only the payload is erased. */
  VALUE(1);

  /** A position has its kind's code above this many bits. */
  public static final int POSITION_BITS = 56;

  private final int code;

  RecordKind(int code) {
    this.code = code;
  }

  public int code() {
    return code;
  }

  public Range range() {
    return Range.ofKind(code);
  }
}

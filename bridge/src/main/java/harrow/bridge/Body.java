package harrow.bridge;

/** A publication's payload. Two are equal if they take the same memory. */
interface Body {
  Body EMPTY = new InHeap(new byte[0]);

  record InHeap(byte[] bytes) implements Body {
    @Override
    public int length() {
      return bytes.length;
    }
  }

  int length();

  /** It may have to read them from a {@link BodyFile}. */
  byte[] bytes();
}

package harrow.web.talk;

/**
 * A line as a page hands it in, perhaps not for the first time.
 *
 * @param id the page's own name for it
 * @param run the {@link Feed#run} that the page was reading when it first tried to hand it in
 * @param since the revision that it had read by then
 * @param photo a JPEG, or empty
 */
public record Typed(
    String id,
    String run,
    long since,
    String group,
    String text,
    boolean urgent,
    int waitedMin,
    byte[] photo) {
  static final int MOST_MINUTES = 999_999_999;

  public Typed {
    if (!id.matches("[\\w-]{8,64}")) {
      throw new IllegalArgumentException("an id has 8 to 64 letters, digits and dashes");
    }
    if (waitedMin < 0 || waitedMin > MOST_MINUTES) {
      throw new IllegalArgumentException("waitedMin has at most nine digits, and no sign");
    }
  }
}

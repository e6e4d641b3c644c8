package harrow.client;

/**
 * One membership of one device.
 *
 * @param name the device's name, as its authority vouches for it
 * @param incarnation new for every join, and for every start of its node
 */
public record Member(String name, String incarnation) {
  /** Reads the form {@code NAME/INCARNATION}. */
  public static Member parse(String member) {
    int slash = member.lastIndexOf('/');
    return slash < 0
        ? new Member(member, "")
        : new Member(member.substring(0, slash), member.substring(slash + 1));
  }

  @Override
  public String toString() {
    return name + "/" + incarnation;
  }
}

package harrow.client;

import java.util.List;

/** How a send ended. Every send gets exactly one. */
public sealed interface Outcome {
  /** The message is saved with every member that it {@link #reached()}. */
  sealed interface Confirmed extends Outcome {
    /** Returns the view that the message was sent in. */
    String view();

    /** Returns the message's number in that view. */
    long seq();

    /** Returns the members that hold the message and will deliver it, the sender among them. */
    List<Member> reached();

    /** Returns the members of the view that may not have it. */
    List<Member> missing();

    /** Returns whether no one but the sender is known to have it. */
    default boolean alone() {
      return reached().size() == 1;
    }
  }

  /** Every member of the view holds it and will deliver it, even if cut off a moment later. */
  record Stable(String view, long seq, List<Member> reached) implements Confirmed {
    @Override
    public List<Member> missing() {
      return List.of();
    }
  }

  /** The view ended before everyone had acknowledged it. */
  record Partial(String view, long seq, List<Member> reached, List<Member> missing)
      implements Confirmed {}

  /**
   * The view or the connection ended first. Some members may deliver it, or none.
   *
   * @param proved no one who moved with the sender delivers it; if false, nothing is known
   */
  record Unknown(boolean proved) implements Outcome {
    /** An outcome of which nothing is known. */
    public Unknown() {
      this(false);
    }
  }

  /** It never left this node. */
  record Refused(String reason) implements Outcome {}
}

package harrow.node.socket;

import harrow.node.clients.Notice;

/** A line that is not a request, with the answer that its client is owed. */
public final class BadRequest extends Exception {
  private static final long serialVersionUID = 1;

  private final transient Notice answer;

  BadRequest(Notice answer) {
    super(null, null, false, false);
    this.answer = answer;
  }

  public Notice answer() {
    return answer;
  }
}

package harrow.web.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** Ends a request, and its connection, with a status and one line that says why. */
public final class Refusal extends Exception {
  private static final long serialVersionUID = 1;

  private final int status;

  public Refusal(HttpResponseStatus status, String reason) {
    super(reason, null, false, false);
    this.status = status.code();
  }

  HttpResponseStatus status() {
    return HttpResponseStatus.valueOf(status);
  }
}

package harrow.web.http;

import io.netty.handler.codec.http.HttpRequest;

/** Answers requests, on the server's one thread. */
public interface Site {
  /** What is done with a request once all of it has come. */
  interface Handler {
    void handle(Exchange exchange) throws Refusal;
  }

  /** A handler, and the largest body that it takes. */
  record Route(int mostBodyBytes, Handler handler) {
    /** A route for requests without a body. */
    public Route(Handler handler) {
      this(0, handler);
    }
  }

  /** Judges a request by its head, so that no stranger's body is ever held in memory. */
  Route route(String path, HttpRequest head) throws Refusal;
}

package harrow.web.http;

import io.netty.handler.codec.http.HttpRequest;

/** Answers requests, on the server's one thread. */
public interface Site {
  /** What is done with a request once all of it has come. */
  interface Handler {
    void handle(Exchange exchange) throws Refusal;
  }

  /** The right by which a request was let in. It may end while the request or its answer lasts. */
  interface Permit {
    Permit ANYBODY = () -> {};

    void check() throws Refusal;
  }

  /** A handler, the largest body that it takes, and what must hold for as long as it is served. */
  record Route(int mostBodyBytes, Permit permit, Handler handler) {
    /** A route for anybody's requests without a body. */
    public Route(Handler handler) {
      this(0, Permit.ANYBODY, handler);
    }
  }

  /** Judges a request by its head, so that no stranger's body is ever held in memory. */
  Route route(String path, HttpRequest head) throws Refusal;
}

package harrow.web;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import harrow.web.http.Exchange;
import harrow.web.people.Person;
import harrow.web.talk.Desk;
import java.io.IOException;
import java.util.concurrent.Executor;

/** Gives pages the files of their lines, always as bytes of no type that a browser would act on. */
final class Downloads {
  /** For a larger file the page names the command that gets it: see page/files.js. */
  private static final int MOST_BYTES = 16 << 20;

  /** Of all files that are being read or sent. Beyond that, pages are told to try again. */
  private static final int MOST_BYTES_IN_ALL = 64 << 20;

  private final Desk desk;
  private final Executor thread;
  private long bytesInAll;

  Downloads(Desk desk, Executor thread) {
    this.desk = desk;
    this.thread = thread;
  }

  void serve(Exchange exchange, Person person, String group, String id) {
    long bytes = desk.fileBytes(person, group, id);
    if (bytes > MOST_BYTES) {
      throw new IllegalArgumentException("the page gives no file of over 16 MiB");
    }
    if (bytesInAll + bytes > MOST_BYTES_IN_ALL) {
      exchange.reply(SERVICE_UNAVAILABLE, "the server is busy with other files");
      return;
    }
    bytesInAll += bytes;
    Exchange counted = exchange.andThen(() -> bytesInAll -= bytes);
    Thread.startVirtualThread(() -> {
      try {
        byte[] file = desk.readFile(group, id);
        thread.execute(() -> counted.reply(OK, "application/octet-stream", file));
      } catch (IOException e) {
        thread.execute(() -> counted.reply(SERVICE_UNAVAILABLE, String.valueOf(e.getMessage())));
      }
    });
  }
}

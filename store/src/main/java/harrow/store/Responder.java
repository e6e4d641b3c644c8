package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.bulk.Piece;
import harrow.protocol.wire.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** Gathers one neighbour's ask, and answers it. */
final class Responder {
  /**
   * After answering an ask, this node rests so many times as long, so that no member can occupy it.
   */
  private static final int REST_FACTOR = 3;

  private final List<Query> queries = new ArrayList<>();
  private Reassembly ask = new Reassembly();
  private long serial;
  private long restUntilUs;

  void onAsk(Piece piece) {
    if (piece.serial() > serial) {
      serial = piece.serial();
      ask = new Reassembly();
      queries.clear();
    }
    if (piece.serial() == serial) {
      require(piece.index() <= Query.MAX_ASK_BYTES / Piece.TUNNELLED_BODY_BYTES, "ask too long");
      for (byte[] part : ask.add(piece)) {
        Query query = Query.read(new Reader(part));
        // So one ask reads no record twice.
        require(
            queries.isEmpty() || queries.getLast().range().to() <= query.range().from(),
            "ranges overlap");
        require(queries.size() < Query.MAX_IN_ASK, "too many queries");
        queries.add(query);
      }
    }
  }

  boolean isAsked() {
    return ask.isComplete() && !queries.isEmpty();
  }

  /** Has the ask answered under its serial number if that is due, and returns when it will be. */
  long answer(LongSupplier nowUs, BiConsumer<Long, List<Query>> reply) {
    if (!isAsked()) {
      return NEVER;
    }
    long beganUs = nowUs.getAsLong();
    if (beganUs < restUntilUs) {
      return restUntilUs;
    }
    List<Query> taken = List.copyOf(queries);
    queries.clear();
    reply.accept(serial, taken);
    restUntilUs = nowUs.getAsLong() + REST_FACTOR * (nowUs.getAsLong() - beganUs);
    return NEVER;
  }
}

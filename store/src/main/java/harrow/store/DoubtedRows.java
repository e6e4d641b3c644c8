package harrow.store;

import harrow.protocol.wire.Reader;

/**
 * The storage finds a message by columns that no seal covers. Where its check has cast doubt on
 * them, they are written again from the message itself (X11).
 */
final class DoubtedRows {
  private DoubtedRows() {}

  static void rewrite(Posts posts) {
    GroupStorage shelf = posts.records.shelf;
    for (long id : shelf.notes(NoteKinds.DOUBTED_ROW)) {
      if (!posts.hasRoom()) {
        return;
      }
      if (shelf.note(NoteKinds.DOUBTED_ROW, id) instanceof byte[] note) {
        Reader in = new Reader(note);
        if (posts.feeds.find(in.id()) instanceof Feed feed
            && posts.find(feed, in.id()) instanceof HeldPost held) {
          posts.rows.add(rowOf(held), feed.author.name(), Keys.of(feed, held.post()));
        }
      }
      shelf.removeNote(NoteKinds.DOUBTED_ROW, id);
    }
  }

  private static PostStorage.Row rowOf(HeldPost held) {
    PostStorage.Row was = held.row();
    boolean isPart = held.feed().isFile();
    return new PostStorage.Row(
        was.feed(),
        was.seq(),
        held.post().timeUs(),
        was.dueUs(),
        isPart ? PostStorage.UNLISTED : was.arrival(),
        !isPart,
        was.bytes());
  }
}

package harrow.node.store;

import harrow.crypto.Authority;
import harrow.crypto.Credential;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The credentials of the records' authors, each stored once, since an author may be long gone. */
final class StoredAuthors {
  /** Twice the largest group. Overflow forgets them all, and they are read again. */
  private static final int MAX_CACHED = 4096;

  private final Database database;
  private final Sealer sealer;
  private final Authority authority;
  private final Map<Long, Credential> stored = new HashMap<>();

  StoredAuthors(Database database, Sealer sealer, Authority authority) {
    this.database = database;
    this.sealer = sealer;
    this.authority = authority;
  }

  long idOf(Credential author) {
    return sealer.idOf("author", author.encode());
  }

  /** Stores the credential unless it is there, and returns its id. */
  long add(Credential author) {
    long id = idOf(author);
    if (find(id) == null) {
      database.update("REPLACE INTO authors VALUES (?, ?)", id, sealer.seal(author.encode(), id));
      stored.put(id, author);
    }
    return id;
  }

  @Nullable Credential find(long id) {
    if (stored.size() >= MAX_CACHED) {
      stored.clear();
    }
    if (!stored.containsKey(id)) {
      for (byte[] encoded :
          database.list(
              "SELECT sealed FROM authors WHERE id = ?",
              row -> sealer.open(row.getBytes(1), id),
              id)) {
        authority.check(encoded).ifPresent(author -> stored.put(id, author));
      }
    }
    return stored.get(id);
  }

  /** What was added may have been rolled back. */
  void forget() {
    stored.clear();
  }
}

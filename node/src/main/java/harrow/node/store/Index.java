package harrow.node.store;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.IntStream;

/**
 * One of the file's indexes, as the file itself describes it.
 *
 * @param filter which rows it has, in SQL
 */
record Index(String table, String name, List<String> columns, String filter) {
  /** Two primes, whose product leaves a long room for the sum over an entry's columns. */
  private static final long COLUMN_PRIME = 2_147_483_647;

  private static final long ROW_PRIME = 1_048_573;

  static List<Index> allOf(Database database, String table) {
    return database.list(
        """
        SELECT name, (SELECT group_concat(name, ' ' ORDER BY seqno) FROM pragma_index_info(s.name)),
          iif(sql LIKE '% WHERE %', substr(sql, instr(sql, ' WHERE ') + 7), '1')
        FROM sqlite_schema s WHERE type = 'index' AND tbl_name = ?
        """,
        row ->
            new Index(
                table, row.getString(1), List.of(row.getString(2).split(" ")), row.getString(3)),
        table);
  }

  /**
   * Its entries, to follow a FROM. SQLite does not look at a row for the columns that they have.
   */
  String entries() {
    return table + " INDEXED BY " + name + " WHERE " + filter;
  }

  /** A sum over entries, in any order, which changes with any bit or type of any of them. */
  String checksum() {
    String term = "%2$d * CASE WHEN %1$s < 1e19 THEN %1$s %% %3$d ELSE -7 - (%1$s IS NULL) END";
    String entry =
        IntStream.range(0, columns.size())
            .mapToObj(i -> term.formatted(columns.get(i), 2 * i + 1, COLUMN_PRIME))
            .collect(joining(" + "));
    return "sum((1009 + %s) * (rowid %% %d + 1) %% %d)".formatted(entry, ROW_PRIME, COLUMN_PRIME);
  }

  /** Selects the rowid and the columns of the entries that do not match their rows. */
  String strays() {
    String same = columns.stream().map(it -> it + " IS e." + it).collect(joining(" AND "));
    return """
    SELECT * FROM (SELECT rowid AS entry, %s FROM %s) e
    WHERE NOT EXISTS (SELECT 1 FROM %s NOT INDEXED WHERE rowid = e.entry AND %s AND %s)
    """
        .formatted(String.join(", ", columns), entries(), table, same, filter);
  }

  /** Selects the rowids of the rows that it should have, and has not. */
  String omissions() {
    return "SELECT rowid FROM %s NOT INDEXED WHERE %s AND +rowid NOT IN (SELECT +rowid FROM %s)"
        .formatted(table, filter, entries());
  }
}

package harrow.crypto;

import static harrow.crypto.LedgerEntry.NONE;

import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The ledger on disk: a line of text for each name, with its {@link LedgerEntry}. */
final class LedgerFile {
  /** Some 500,000 names. */
  private static final int MAX_BYTES = 64 << 20;

  private static final Pattern LINE =
      Pattern.compile(
          "(\\S+) (-1|\\d{1,9}) (valid|revoked)(?: key=([A-Za-z0-9+/]{86}==))?(?: deputies=(\\d{1,9}))?(?: void=(\\d{1,9}))?( unsure)?");

  /** An earlier version kept here the last revocation of each name that it had used again. */
  private static final String LOSSES = "losses";

  private static final Pattern LOSS = Pattern.compile("(\\S+) (\\d{1,9}) revoked");

  private LedgerFile() {}

  static void write(Path file, Map<String, LedgerEntry> entries) throws CredentialException {
    StringBuilder text = new StringBuilder();
    entries.forEach((name, entry) -> {
      Revoked revoked = entry.revoked();
      text.append(name + " " + entry.generation() + (revoked.coversAll() ? " revoked" : " valid"));
      entry
          .keys()
          .ifPresent(
              keys -> text.append(" key=" + Base64.getEncoder().encodeToString(keys.encode())));
      text.append(entry.reserved() == NONE ? "" : " deputies=" + entry.reserved());
      text.append(
          revoked.coversAll() || revoked.equals(Revoked.NOT) ? "" : " void=" + revoked.upTo());
      text.append(entry.unsure() ? " unsure\n" : "\n");
    });
    TextFiles.write(file, text.toString(), TextFiles.PUBLIC);
  }

  static Map<String, LedgerEntry> read(Path file) throws CredentialException {
    Map<String, LedgerEntry> ledger = new TreeMap<>();
    int number = 0;
    for (String line : TextFiles.read(file, MAX_BYTES).lines().toList()) {
      number++;
      if (line.isBlank()) {
        continue;
      }
      Matcher fields = LINE.matcher(line.strip());
      if (!fields.matches()) {
        throw new CredentialException(
            "%s is damaged: line %d is not NAME GENERATION valid|revoked [key=KEY] [deputies=N] [void=N] [unsure]"
                .formatted(file, number));
      }
      ledger.put(fields.group(1), entryOf(fields));
    }
    addLosses(file.resolveSibling(LOSSES), ledger);
    return ledger;
  }

  /**
   * A revocation must not fail for want of that file. Without it, such a name's earlier key counts
   * as {@linkplain LedgerEntry#unsure unsure}.
   */
  private static void addLosses(Path file, Map<String, LedgerEntry> ledger) {
    try {
      TextFiles.read(file, MAX_BYTES)
          .lines()
          .map(line -> LOSS.matcher(line.strip()))
          .filter(Matcher::matches)
          .forEach(loss ->
              ledger.computeIfPresent(
                  loss.group(1), (_, entry) -> withLoss(entry, Integer.parseInt(loss.group(2)))));
    } catch (CredentialException absentOrDamaged) {
      // Most authorities have none.
    }
  }

  private static LedgerEntry withLoss(LedgerEntry entry, int upTo) {
    if (entry.revoked().covers(upTo)) {
      return entry;
    }
    // The version after that one ignored the loss if a deputy had the name, and signed any key.
    boolean unsure = upTo < entry.reserved() && entry.reserved() < entry.generation();
    return entry.withRevoked(new Revoked(upTo)).withUnsure(unsure || entry.unsure());
  }

  private static LedgerEntry entryOf(Matcher fields) {
    int generation = Integer.parseInt(fields.group(2));
    boolean revoked = fields.group(3).equals("revoked");
    Optional<PublicKeys> keys =
        Optional.ofNullable(fields.group(4)).map(Base64.getDecoder()::decode).map(PublicKeys::new);
    int reserved = fields.group(5) == null ? NONE : Integer.parseInt(fields.group(5));
    // Earlier versions noted an appointment by moving the generation to the end of its last block.
    boolean isAppointment =
        !revoked
            && keys.isEmpty()
            && reserved == NONE
            && generation == Credential.endOfBlock(generation);
    Revoked earlier =
        fields.group(6) == null ? Revoked.NOT : new Revoked(Integer.parseInt(fields.group(6)));
    return isAppointment
        ? LedgerEntry.UNUSED.withReserved(generation).withRevoked(earlier)
        : new LedgerEntry(
            generation,
            revoked ? Revoked.FOR_EVER : earlier,
            keys,
            reserved,
            fields.group(7) != null);
  }
}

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
          "(\\S+) (-1|\\d{1,9}) (valid|revoked)(?: key=([A-Za-z0-9+/]{86}==))?(?: deputies=(\\d{1,9}))?");

  private LedgerFile() {}

  static void write(Path file, Map<String, LedgerEntry> entries) throws CredentialException {
    StringBuilder text = new StringBuilder();
    entries.forEach((name, entry) -> {
      text.append(name + " " + entry.generation() + (entry.revoked() ? " revoked" : " valid"));
      entry
          .keys()
          .ifPresent(
              keys -> text.append(" key=" + Base64.getEncoder().encodeToString(keys.encode())));
      text.append(entry.reserved() == NONE ? "\n" : " deputies=" + entry.reserved() + "\n");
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
            "%s is damaged: line %d is not NAME GENERATION valid|revoked [key=KEY] [deputies=N]"
                .formatted(file, number));
      }
      ledger.put(fields.group(1), entryOf(fields));
    }
    return ledger;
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
    return isAppointment
        ? LedgerEntry.UNUSED.withReserved(generation)
        : new LedgerEntry(generation, revoked, keys, reserved);
  }
}

package harrow.crypto;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** A deputy's warrants on disk, in its own directory and again in its authority's. */
public final class WarrantFiles {
  /** Its presence makes an authority's directory a deputy's. */
  public static final String OWN = "warrants";

  /** The number of warrants follows, so that a file that was cut short is not taken for whole. */
  private static final String HEAD = "harrow-warrants-1/";

  private static final int MAX_BYTES = 4 << 20;

  private WarrantFiles() {}

  public static Path ofDeputy(Path authority, String deputy) {
    return authority.resolve("deputies", Names.checkNode(deputy));
  }

  public static void save(Path file, List<Warrant> warrants) throws CredentialException {
    StringBuilder text = new StringBuilder(HEAD + warrants.size() + "\n");
    warrants.forEach(each -> text.append(Base64.getEncoder().encodeToString(each.encoded) + "\n"));
    TextFiles.write(file, text.toString(), TextFiles.PUBLIC);
  }

  public static List<Warrant> load(Path file, Authority authority) throws CredentialException {
    String[] words = TextFiles.read(file, MAX_BYTES).strip().split("[\\h\\v]+", -1);
    if (!words[0].equals(HEAD + (words.length - 1)) || words.length == 1) {
      throw TextFiles.damaged(file);
    }
    List<Warrant> warrants = new ArrayList<>();
    try {
      for (int i = 1; i < words.length; i++) {
        byte[] encoded = Base64.getDecoder().decode(words[i]);
        warrants.add(authority.checkWarrant(encoded).orElseThrow(() -> TextFiles.damaged(file)));
      }
    } catch (IllegalArgumentException notBase64) {
      throw TextFiles.damaged(file);
    }
    return warrants;
  }
}

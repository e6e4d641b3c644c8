package harrow.crypto;

import java.util.List;

/**
 * What nodes and groups may be called, and how a grant matches a group.
 *
 * <p>Names are plain ASCII, so that two that look alike are alike, and each is safe as a file name,
 * a command's argument and a level of an MQTT topic.
 */
public final class Names {
  public static final int MAX_BYTES = 64;

  private Names() {}

  /** Returns the name, or throws {@link IllegalArgumentException} with a reason for a person. */
  public static String checkNode(String name) {
    return check("a node's name", name, "");
  }

  /** Returns the name, or throws {@link IllegalArgumentException} with a reason for a person. */
  public static String checkGroup(String name) {
    return check("a group's name", name, "");
  }

  /** Returns the name, or throws {@link IllegalArgumentException} with a reason for a person. */
  public static String checkPerson(String name) {
    return check("a person's name", name, "");
  }

  /** Returns the glob, or throws {@link IllegalArgumentException} with a reason for a person. */
  public static String checkGlob(String glob) {
    return check("a group pattern", glob, "*?");
  }

  /** In a glob, {@code *} stands for any run of characters and {@code ?} for any one. */
  public static boolean matches(String glob, String name) {
    int g = 0;
    int n = 0;
    int afterStar = -1;
    int starEnd = 0;
    while (n < name.length()) {
      if (g < glob.length() && glob.charAt(g) == '*') {
        afterStar = ++g;
        starEnd = n;
      } else if (g < glob.length() && (glob.charAt(g) == '?' || glob.charAt(g) == name.charAt(n))) {
        g++;
        n++;
      } else if (afterStar >= 0) {
        // Only the last star need ever give way, so no input takes more than quadratic time.
        g = afterStar;
        n = ++starEnd;
      } else {
        return false;
      }
    }
    while (g < glob.length() && glob.charAt(g) == '*') {
      g++;
    }
    return g == glob.length();
  }

  /** Whether a glob certainly matches every name that another does. It may err towards no. */
  static boolean covers(String glob, String other) {
    // Read as a name, the other's star would pass for the one character of a question mark.
    return glob.equals(other)
        || (matches(glob, other) && !(glob.contains("?") && other.contains("*")));
  }

  /** Whether each of the others lies within one of the globs. */
  static boolean coverAll(List<String> globs, List<String> others) {
    return others.stream().allMatch(other -> globs.stream().anyMatch(glob -> covers(glob, other)));
  }

  /** Whether some name could match both globs. It may err towards yes. */
  static boolean overlap(String a, String b) {
    if (!agreeUpToAStar(a, 0, b, 0, 1)
        || !agreeUpToAStar(a, a.length() - 1, b, b.length() - 1, -1)) {
      return false;
    } else if (a.contains("*") && b.contains("*")) {
      // Between ends that agree, each glob's stars can take whatever the other asks for.
      return true;
    }
    // Each cell says whether what is left of the two globs from there on can match the same text.
    boolean[][] meet = new boolean[a.length() + 1][b.length() + 1];
    for (int i = a.length(); i >= 0; i--) {
      for (int j = b.length(); j >= 0; j--) {
        char x = i < a.length() ? a.charAt(i) : 0;
        char y = j < b.length() ? b.charAt(j) : 0;
        if (x == '*' || y == '*') {
          meet[i][j] = (x != 0 && meet[i + 1][j]) || (y != 0 && meet[i][j + 1]);
        } else if (x == 0 || y == 0) {
          meet[i][j] = x == y;
        } else {
          meet[i][j] = (x == y || x == '?' || y == '?') && meet[i + 1][j + 1];
        }
      }
    }
    return meet[0][0];
  }

  private static boolean agreeUpToAStar(String a, int i, String b, int j, int step) {
    for (; i >= 0 && j >= 0 && i < a.length() && j < b.length(); i += step, j += step) {
      char x = a.charAt(i);
      char y = b.charAt(j);
      if (x == '*' || y == '*') {
        break;
      } else if (x != y && x != '?' && y != '?') {
        return false;
      }
    }
    return true;
  }

  private static String check(String what, String text, String wildcards) {
    if (text.isEmpty() || text.length() > MAX_BYTES) {
      throw new IllegalArgumentException(
          what + " must have 1 to " + MAX_BYTES + " characters, not " + text.length());
    }
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      boolean alphanumeric = c < 128 && Character.isLetterOrDigit(c);
      if (!alphanumeric && wildcards.indexOf(c) < 0 && (i == 0 || "._-".indexOf(c) < 0)) {
        throw new IllegalArgumentException(
            "'%s' is not %s: use letters and digits%s, and after the first character also . _ -"
                .formatted(
                    text.replaceAll("[^ -~]", "?"), what, wildcards.isEmpty() ? "" : ", * and ?"));
      }
    }
    return text;
  }
}

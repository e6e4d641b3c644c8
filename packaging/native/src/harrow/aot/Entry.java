package harrow.aot;

import harrow.cli.Main;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.graalvm.nativeimage.RuntimeOptions;
import org.graalvm.nativeimage.VMRuntime;

/**
 * Takes the JVM's options from before the verb. Native Image's own parser would take them from
 * anywhere, and so would swallow a message that begins with {@code -D}.
 */
public final class Entry {
  private Entry() {}

  public static void main(String[] args) {
    // With no arguments, the launcher is only asking whether this machine can run the program.
    if (args.length == 0) {
      return;
    }
    int verb = 0;
    for (; verb < args.length && args[verb].startsWith("-"); verb++) {
      apply(args[verb]);
    }
    if (verb < args.length && args[verb].equals("node")) {
      HugeHeap.keep();
    }
    // This installs the handlers of signals, without which a client that hangs up kills the node.
    VMRuntime.initialize();
    Main.main(Arrays.copyOfRange(args, verb, args.length));
  }

  private static void apply(String option) {
    if (option.startsWith("-D") && option.length() > 2) {
      String[] parts = option.substring(2).split("=", 2);
      System.setProperty(parts[0], parts.length == 2 ? parts[1] : "");
      return;
    }
    Matcher size = Pattern.compile("-Xm([xsn])(\\d{1,12})([kKmMgG]?)").matcher(option);
    if (!size.matches()) {
      System.err.println("harrow: " + option + " is no property, and no size such as -Xmx200m");
      System.exit(2);
    }
    String name =
        Map.of("x", "MaxHeapSize", "s", "MinHeapSize", "n", "MaxNewSize").get(size.group(1));
    int shift = 10 * " kmg".indexOf(size.group(3).toLowerCase(Locale.ROOT));
    RuntimeOptions.set(name, Long.parseLong(size.group(2)) << shift);
  }
}

package harrow.lab.draws;

import java.math.BigDecimal;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A draw as text, in the baseline and between the builds of two commits. */
final class Lines {
  private Lines() {}

  static String faultsOf(Draw draw) {
    Map<String, Double> amounts = new TreeMap<>();
    draw.faults().forEach((kind, fault) -> amounts.put(kind, fault.amount()));
    return write(amounts);
  }

  static String figuresOf(Draw draw) {
    return write(draw.figures());
  }

  static Draw draw(String faults, String figures) {
    Map<String, Draw.Fault> read = new TreeMap<>();
    read(faults).forEach((kind, amount) -> read.put(kind, new Draw.Fault(amount, "recorded")));
    return new Draw(read, read(figures));
  }

  static String number(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }

  private static String write(Map<String, Double> values) {
    return values.entrySet().stream()
        .map(each -> each.getKey() + "=" + number(each.getValue()))
        .collect(Collectors.joining(" "));
  }

  private static Map<String, Double> read(String text) {
    Map<String, Double> values = new TreeMap<>();
    for (String word : text.isBlank() ? new String[0] : text.split(" ", -1)) {
      String[] parts = word.split("=", 2);
      values.put(parts[0], Double.parseDouble(parts[1]));
    }
    return values;
  }
}

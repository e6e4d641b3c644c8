package harrow.cli.front;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a time such as 90s, 30m, 24h or 7d. */
public final class Lifetime implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    if (!text.matches("[1-9][0-9]{0,8}[smhd]")) {
      throw new TypeConversionException("'" + text + "' is not a time such as 90s, 30m, 24h or 7d");
    }
    return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
  }
}

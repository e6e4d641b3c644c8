package harrow.cli.front;

import harrow.node.settings.KeptChats;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a time such as 90s, 30m, 24h or 7d. */
public final class Lifetime implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    try {
      return KeptChats.lifetime(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}

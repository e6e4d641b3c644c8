package harrow.lab.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** Writes report.json. */
public final class ReportFile {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(new Words())
          .enable(SerializationFeature.INDENT_OUTPUT);

  /** Jackson's own snake case would run "PerSMean" together as "per_smean". */
  private static final class Words extends PropertyNamingStrategies.NamingBase {
    private static final long serialVersionUID = 1;

    @Override
    public String translate(String name) {
      return name.replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
    }
  }

  private ReportFile() {}

  public static void write(Report report, Path file) throws IOException {
    Files.writeString(file, JSON.writeValueAsString(report) + "\n");
  }
}

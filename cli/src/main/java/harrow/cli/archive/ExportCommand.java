package harrow.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.cli.front.Ink;
import harrow.cli.front.Json;
import harrow.cli.front.Words;
import harrow.crypto.DirectorySync;
import harrow.crypto.SavedText;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow archive export}. */
@Command(
    name = "export",
    header = "Merge records into one timeline, as CSV or as lines of JSON.",
    description = {
      "It needs no node, and may read a record that is being written.",
      "Exits 3 if a record has damaged lines, after writing all the rest."
    })
final class ExportCommand implements Callable<Integer> {
  private static final int DAMAGED = 3;

  @Parameters(arity = "1..*", paramLabel = "DIR", description = "The records' directories.")
  private List<Path> records = List.of();

  @Option(names = "--json", description = "Write a line of JSON for each entry, and not CSV.")
  private boolean json;

  @Option(
      names = "--semicolons",
      description = "Separate cells as spreadsheets do where numbers have a decimal comma.")
  private boolean semicolons;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "A file that only you may read. Default: standard output.")
  private @Nullable Path out;

  @Override
  public Integer call() throws IOException {
    if (json && semicolons) {
      throw new IllegalArgumentException("--semicolons is for CSV, and not for --json");
    }
    try (Timeline timeline = new Timeline()) {
      for (Path record : records) {
        timeline.add(record);
      }
      if (out == null) {
        write(timeline, System.out, Ink.writesToTerminal() ? Words::plain : it -> it);
      } else {
        save(timeline, out);
      }
      timeline.damage.forEach(where -> System.err.println("warning: " + where));
      return timeline.damage.isEmpty() ? 0 : DAMAGED;
    }
  }

  /** The file appears only once it is whole. */
  private void save(Timeline timeline, Path file) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling("");
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IOException(file + " is not a regular file");
    } else if (file.endsWith(RecordFile.NAME) && Files.exists(file)) {
      throw new IOException(file + " is a record, which no export replaces");
    }
    Path part = directory.resolve(".harrow-" + ProcessHandle.current().pid() + ".part");
    part.toFile().deleteOnExit();
    try (FileChannel channel = RecordFile.openPrivate(part, CREATE_NEW, WRITE)) {
      write(timeline, Channels.newOutputStream(channel), it -> it);
      channel.force(true);
      Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
      DirectorySync.force(directory);
    } catch (IOException e) {
      throw new IOException("cannot write " + file + ": " + SavedText.reason(e), e);
    }
  }

  private void write(Timeline timeline, OutputStream stream, UnaryOperator<String> escape)
      throws IOException {
    Writer text = new BufferedWriter(new OutputStreamWriter(stream, UTF_8));
    if (json) {
      timeline.writeTo(entry -> text.write(Json.line(entry) + "\n"));
    } else {
      Sheet sheet = new Sheet(text, semicolons ? ';' : ',', escape);
      timeline.writeTo(sheet);
      sheet.flush();
    }
    text.flush();
  }
}

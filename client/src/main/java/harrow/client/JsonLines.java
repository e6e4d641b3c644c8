package harrow.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/**
 * The two directions of a stream of JSON lines. Each keeps one parser or generator for the whole
 * stream, since starting one costs more than a short line does.
 */
final class JsonLines {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final ObjectMapper JSON =
      new ObjectMapper(
          new JsonFactoryBuilder()
              .rootValueSeparator((String) null)
              .disable(JsonFactory.Feature.CHARSET_DETECTION)
              .build());

  private JsonLines() {}

  static final class Reader {
    private final MappingIterator<JsonNode> values;

    /** Runs {@code beforeRead} whenever it has used up what it had, and may have to wait. */
    Reader(InputStream in, Runnable beforeRead) throws IOException {
      InputStream announced =
          new FilterInputStream(in) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
              beforeRead.run();
              return super.read(bytes, offset, length);
            }

            // Or the buffer would read on, while it holds lines that could be handed over.
            @Override
            public int available() {
              return 0;
            }
          };
      JsonParser parser = JSON.createParser(new BufferedInputStream(announced, BUFFER_BYTES));
      values = JSON.readValues(parser, JsonNode.class);
    }

    JsonNode read() throws IOException {
      if (!values.hasNextValue()) {
        throw new EOFException();
      }
      return values.nextValue();
    }
  }

  static final class Writer {
    private final SerializerProvider serializers = JSON.getSerializerProviderInstance();
    private final JsonGenerator json;

    Writer(OutputStream out) throws IOException {
      // As bytes, half a surrogate pair is escaped for the node to refuse, and not replaced.
      json = JSON.createGenerator(new BufferedOutputStream(out, BUFFER_BYTES));
    }

    /** Writes them in as few system calls as their size allows. */
    void write(List<JsonNode> lines) throws IOException {
      for (JsonNode line : lines) {
        line.serialize(json, serializers);
        json.writeRaw('\n');
      }
      json.flush();
    }
  }
}

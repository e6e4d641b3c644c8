package harrow.lab.planted;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** Compiles edited copies of shipped sources, in memory, against the tests' class path. */
final class Editor extends ForwardingJavaFileManager<JavaFileManager> {
  private final Map<String, byte[]> classes = new HashMap<>();

  private Editor(JavaFileManager files) {
    super(files);
  }

  /** Returns the classes by name. */
  static Map<String, byte[]> compile(List<Edit> edits) {
    JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
    StringWriter errors = new StringWriter();
    try (Editor editor = new Editor(javac.getStandardFileManager(null, null, null))) {
      if (!javac
          .getTask(errors, editor, null, List.of("-proc:none"), null, sources(edits))
          .call()) {
        throw new AssertionError(
            "A planted fault no longer compiles. Update its edits in %s:%n%s%n%s"
                .formatted(Edit.HOME, edits, errors));
      }
      return editor.classes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<JavaFileObject> sources(List<Edit> edits) throws IOException {
    Map<Path, String> texts = new HashMap<>();
    for (Edit edit : edits) {
      Path file = edit.source();
      texts.put(file, edit.applyTo(texts.containsKey(file) ? texts.get(file) : edit.original()));
    }
    List<JavaFileObject> sources = new ArrayList<>();
    texts.forEach((file, text) -> sources.add(SimpleJavaFileObject.forSource(file.toUri(), text)));
    return sources;
  }

  @Override
  public JavaFileObject getJavaFileForOutput(
      Location location, String name, JavaFileObject.Kind kind, FileObject sibling) {
    return new SimpleJavaFileObject(URI.create("memory:/" + name), kind) {
      @Override
      public OutputStream openOutputStream() {
        return new ByteArrayOutputStream() {
          @Override
          public void close() {
            classes.put(name, toByteArray());
          }
        };
      }
    };
  }
}

package harrow.aot;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.graalvm.nativeimage.hosted.Feature;

/**
 * Lists the classes of the objects that are built into the program, for the audit. Every copy of
 * the program starts with those. Each line has a class, and then all that it extends or implements.
 */
public final class HeapCensus implements Feature {
  private final Set<Class<?>> found = ConcurrentHashMap.newKeySet();

  @Override
  public void duringSetup(DuringSetupAccess access) {
    access.registerObjectReachabilityHandler(object -> found.add(object.getClass()), Object.class);
  }

  @Override
  public void afterImageWrite(AfterImageWriteAccess access) {
    Set<String> lines = new TreeSet<>();
    for (Class<?> type : found) {
      lines.add(ancestry(type).map(Class::getName).distinct().collect(Collectors.joining(" ")));
    }
    try {
      Files.write(Path.of(System.getProperty("harrow.census")), lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<Class<?>> ancestry(Class<?> type) {
    Stream<Class<?>> parents =
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()));
    return Stream.concat(Stream.of(type), parents.flatMap(HeapCensus::ancestry));
  }
}

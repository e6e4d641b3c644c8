package harrow.cli.training;

import java.io.IOException;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Puts every class of a node into the ahead-of-time cache, which holds what the recorded node has
 * loaded. Those that no rehearsal reaches would otherwise be read from the jar in a fault.
 */
public final class NodeClasses {
  /** The system property by which the recorded node knows itself. */
  public static final String RECORDED = "harrow.recorded";

  private NodeClasses() {}

  public static void loadAll() {
    try (ZipFile jar = new ZipFile(System.getProperty("java.class.path"))) {
      for (ZipEntry entry : Collections.list(jar.entries())) {
        if (entry.getName().matches("harrow/(crypto|protocol|store|node)/[^-]*\\.class")) {
          String name = entry.getName().replace(".class", "").replace('/', '.');
          Class.forName(name, false, NodeClasses.class.getClassLoader());
        }
      }
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("the jar cannot be read", e);
    }
  }
}

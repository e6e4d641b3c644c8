package harrow.node.state;

import harrow.crypto.SavedText;
import harrow.crypto.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The groups that the node's settings named when it last read them, and those of them that the
 * device has since left. That tells a leave which came after the naming, and should stand, from a
 * naming which came after the leave. Once there has been such a leave it has a second copy, like
 * the revocations, so that an old or empty state directory does not undo it.
 */
public final class NamedGroups {
  /** The serial stays 0 until the first leave, and then counts the changes. */
  private record Copy(long serial, Set<String> names, Set<String> left) {
    static final Copy NONE = new Copy(0, Set.of(), Set.of());
  }

  /** A line is a group's name, unless it begins with one of these, as no name can. */
  private static final String SERIAL = "!serial ";

  private static final String LEFT = "!left ";
  private static final String DEVICE = "!device ";

  private static final Duration RETRY = Duration.ofSeconds(1);

  private final Path file;
  private final List<Path> spares;
  private final String device;
  private final Consumer<String> warn;
  private final Set<String> forgotten;
  private final AtomicBoolean isWriting = new AtomicBoolean();
  private volatile Copy latest;
  private volatile Copy saved;

  /** Of the spare places, all are read and the first is written. */
  public NamedGroups(Path state, List<Path> spares, String device, Consumer<String> warn) {
    file = state.resolve("groups");
    this.spares = spares.stream().map(place -> place.resolve("groups-left")).toList();
    this.device = device;
    this.warn = warn;
    Copy inState = read(file);
    saved = inState;
    // Copies with one serial were written alike, so the shorter has been cut.
    Comparator<Copy> order =
        Comparator.comparingLong(Copy::serial).thenComparingInt(copy -> textOf(copy).length());
    latest =
        this.spares.stream()
            .map(this::read)
            .filter(spare -> spare.serial > 0 && order.compare(spare, inState) > 0)
            .max(order)
            .orElse(inState);
    forgotten = latest.equals(inState) ? Set.of() : latest.left;
  }

  public boolean has(String group) {
    return latest.names.contains(group);
  }

  /**
   * The leaves that the state directory may have lacked at the start, and that must be made again.
   */
  public Set<String> forgotten() {
    return forgotten;
  }

  /** Returns at once, since the disk may hang. */
  public void replace(List<String> groups) {
    update(Set.copyOf(groups), latest.left::contains);
  }

  /** Takes over the leaves of earlier versions, which only the register has. */
  public void adopt(Predicate<String> hasLeft) {
    if (latest.serial == 0) {
      update(latest.names, hasLeft);
    }
  }

  /** Notes that the device has left a group, or belongs to it again. It returns at once too. */
  public void note(String group, boolean hasLeft) {
    Set<String> before = latest.left;
    update(latest.names, each -> each.equals(group) ? hasLeft : before.contains(each));
  }

  private void update(Set<String> names, Predicate<String> hasLeft) {
    Set<String> left = names.stream().filter(hasLeft).collect(Collectors.toUnmodifiableSet());
    if (!names.equals(latest.names) || !left.equals(latest.left)) {
      latest = new Copy(latest.serial == 0 && left.isEmpty() ? 0 : latest.serial + 1, names, left);
    }
    save();
  }

  private void save() {
    if (!latest.equals(saved) && isWriting.compareAndSet(false, true)) {
      Thread.ofPlatform().name("named-groups").daemon().start(this::writeUntilSaved);
    }
  }

  private void writeUntilSaved() {
    for (boolean hasWarned = false; !latest.equals(saved); ) {
      Copy next = latest;
      try {
        writeSpare(next);
        TextFiles.writePrivate(file, textOf(next));
        saved = next;
      } catch (IOException e) {
        if (!hasWarned) {
          warn.accept("until this is mended, a restart may undo a leave: " + e.getMessage());
        }
        hasWarned = true;
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
    isWriting.set(false);
    save();
  }

  private void writeSpare(Copy next) {
    try {
      if (next.serial > 0 && !spares.isEmpty() && !read(spares.getFirst()).equals(next)) {
        TextFiles.writePrivate(spares.getFirst(), textOf(next));
      }
    } catch (IOException _) {
      // The credentials may be read-only, and the node can do without it.
    }
  }

  private String textOf(Copy copy) {
    List<String> lines = new ArrayList<>(copy.names);
    if (copy.serial > 0) {
      lines.addAll(List.of(DEVICE + device, SERIAL + copy.serial));
      copy.left.forEach(group -> lines.add(LEFT + group));
    }
    return lines.stream().sorted().map(line -> line + "\n").collect(Collectors.joining());
  }

  /** Without a copy, every group counts as newly named, and is joined. */
  private Copy read(Path from) {
    try {
      List<String> lines = SavedText.read(from).lines().toList();
      return after(DEVICE, lines).allMatch(device::equals)
          ? new Copy(
              after(SERIAL, lines).mapToLong(Long::parseLong).findFirst().orElse(0),
              lines.stream().filter(line -> !line.startsWith("!")).collect(Collectors.toSet()),
              after(LEFT, lines).collect(Collectors.toSet()))
          : Copy.NONE;
    } catch (IOException | NumberFormatException absentOrDamaged) {
      return Copy.NONE;
    }
  }

  private static Stream<String> after(String mark, List<String> lines) {
    return lines.stream().filter(it -> it.startsWith(mark)).map(it -> it.substring(mark.length()));
  }
}

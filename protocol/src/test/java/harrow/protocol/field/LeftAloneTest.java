package harrow.protocol.field;

import static harrow.protocol.field.Field.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.link.Link;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A node that is cut off looks for the missing for as long as it runs. */
class LeftAloneTest {
  @Test
  void itKeepsNoMoreLinksThanThereAreNodes() throws IllegalAccessException {
    Field field = new Field(1);
    List<Machine> others = field.group(8, 4);
    others.sort(Comparator.comparingInt(member -> member.status().peers().size()));
    Machine leaf = others.removeFirst();
    others.forEach(Machine::kill);

    field.run(10 * MINUTE);

    // The search that followed the cut may still hold a link of its own to each.
    assertThat(linksHeldBy(leaf.engine())).isLessThanOrEqualTo(2L * others.size());
  }

  /** Walks the heap, since its size would depend on the collector. */
  private static long linksHeldBy(Object root) throws IllegalAccessException {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    ArrayDeque<Object> open = new ArrayDeque<>(List.of(root));
    while (!open.isEmpty()) {
      for (Object part : partsOf(open.remove())) {
        if (part != null && !(part instanceof Machine) && seen.add(part)) {
          open.add(part);
        }
      }
    }
    return seen.stream().filter(Link.class::isInstance).count();
  }

  private static List<Object> partsOf(Object whole) throws IllegalAccessException {
    List<Object> parts = new ArrayList<>();
    if (whole instanceof Collection<?> collection) {
      parts.addAll(collection);
    } else if (whole instanceof Map<?, ?> map) {
      parts.addAll(map.keySet());
      parts.addAll(map.values());
    } else if (whole.getClass().getName().startsWith("harrow.protocol.")) {
      for (var member : whole.getClass().getDeclaredFields()) {
        if (!member.getType().isPrimitive() && !Modifier.isStatic(member.getModifiers())) {
          member.setAccessible(true);
          parts.add(member.get(whole));
        }
      }
    }
    return parts;
  }
}

package harrow.cli.desugar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ConcreteFieldsTest {
  public static final class Sample {
    private final List<Integer> always = new ArrayList<>();
    private final Collection<Integer> chosen;
    private final Collection<Integer> assignedTwice;
    private Collection<Integer> variable = new ArrayList<>();

    public Sample(boolean sorted) {
      chosen = sorted ? new TreeSet<>() : new ArrayList<>();
      if (sorted) {
        assignedTwice = new TreeSet<>();
      } else {
        assignedTwice = new ArrayList<>();
      }
    }

    @Override
    public String toString() {
      List<Collection<Integer>> all = List.of(always, chosen, assignedTwice, variable);
      for (Collection<Integer> each : all) {
        each.addAll(List.of(2, 1));
      }
      return all.toString();
    }
  }

  @Test
  void onlyAFieldThatCanHoldNoOtherClassIsDeclaredAsIt() throws Exception {
    ClassModel model;
    try (InputStream in = Sample.class.getResourceAsStream("ConcreteFieldsTest$Sample.class")) {
      model = ClassFile.of().parse(in.readAllBytes());
    }
    byte[] bytes =
        ClassFile.of().transformClass(model, new ConcreteFields(List.of(model)).transform(model));
    Class<?> rewritten = MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass();

    assertThat(rewritten.getDeclaredFields())
        .<Class<?>>extracting(Field::getType)
        .containsExactly(ArrayList.class, Collection.class, Collection.class, Collection.class);
    assertThat(rewritten.getConstructor(boolean.class).newInstance(true))
        .hasToString("[[2, 1], [1, 2], [1, 2], [2, 1]]");
  }
}

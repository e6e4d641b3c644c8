package harrow.testing;

import static org.junit.platform.commons.support.AnnotationSupport.findAnnotatedMethods;
import static org.junit.platform.commons.support.HierarchyTraversalMode.TOP_DOWN;
import static org.junit.platform.commons.support.ReflectionSupport.invokeMethod;

import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Runs a test again as JUnit ran it: on new instances, with the same arguments and callbacks. */
final class Replay {
  /** Outermost first. There are several for a nested test. */
  private final List<ReflectiveInvocationContext<? extends Constructor<?>>> constructors =
      new ArrayList<>();

  void add(ReflectiveInvocationContext<? extends Constructor<?>> constructor) {
    constructors.add(constructor);
  }

  void run(ReflectiveInvocationContext<Method> test) throws Throwable {
    List<Object> instances = new ArrayList<>();
    for (var call : constructors) {
      Object[] arguments = call.getArguments().toArray();
      if (!instances.isEmpty()) {
        arguments[0] = instances.getLast();
      }
      try {
        call.getExecutable().setAccessible(true);
        instances.add(call.getExecutable().newInstance(arguments));
      } catch (InvocationTargetException e) {
        throw e.getTargetException();
      }
    }
    callAll(BeforeEach.class, instances);
    invokeMethod(test.getExecutable(), instances.getLast(), test.getArguments().toArray());
    callAll(AfterEach.class, instances.reversed());
  }

  /** Empties JUnit's own instance, unless it is still needed, since a test may fill the heap. */
  static void release(Object instance) throws IllegalAccessException {
    Class<?> type = instance.getClass();
    if (!type.isMemberClass() && findAnnotatedMethods(type, AfterEach.class, TOP_DOWN).isEmpty()) {
      for (Field field : type.getDeclaredFields()) {
        if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          field.set(instance, null);
        }
      }
    }
  }

  private static void callAll(Class<? extends Annotation> mark, List<Object> instances) {
    for (Object instance : instances) {
      findAnnotatedMethods(instance.getClass(), mark, TOP_DOWN)
          .forEach(method -> invokeMethod(method, instance));
    }
  }
}

package harrow.cli.desugar;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Replaces {@code invokedynamic} by plain code, as Android's build does: in lambdas, in switches on
 * types, and in the {@code equals} and {@code hashCode} of records.
 *
 * <p>Each of those is a chain of method handles, which the JVM builds at its first use and only its
 * optimising compiler removes. A node runs without that compiler (journal/event-engine.md).
 */
public final class Desugar {
  private static final ClassFile FILES =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(Desugar.class.getClassLoader()).cached()));

  private record Helper(String name, MethodTypeDesc type, Consumer<CodeBuilder> body) {}

  private final ClassModel model;
  private final ClassDesc host;
  private final boolean isInterface;
  private final List<Helper> helpers = new ArrayList<>();
  private final Map<String, byte[]> classes = new LinkedHashMap<>();

  private Desugar(byte[] bytes) {
    model = FILES.parse(bytes);
    host = model.thisClass().asSymbol();
    isInterface = model.flags().has(AccessFlag.INTERFACE);
  }

  /** Takes the jar that it is run from, and the path of the new one. */
  public static void main(String[] arguments) throws IOException {
    Path copy = Files.copy(Path.of(arguments[0]), Path.of(arguments[1]));
    try (FileSystem jar = FileSystems.newFileSystem(copy)) {
      for (Path file : classesIn(jar.getPath("picocli"))) {
        Files.write(file, withStackMaps(Files.readAllBytes(file)));
      }
      List<ClassModel> ours = new ArrayList<>();
      for (Path file : classesIn(jar.getPath("harrow"))) {
        ours.add(FILES.parse(file));
      }
      ConcreteFields fields = new ConcreteFields(ours);
      for (ClassModel model : ours) {
        byte[] bytes = FILES.transformClass(model, fields.transform(model));
        Files.write(jar.getPath(model.thisClass().asInternalName() + ".class"), bytes);
        for (var made : rewrite(bytes).entrySet()) {
          Files.write(jar.getPath(made.getKey() + ".class"), made.getValue());
        }
      }
    }
  }

  private static List<Path> classesIn(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(each -> each.toString().endsWith(".class")).toList();
    }
  }

  /** Picocli is built for Java 5, and the ahead-of-time cache takes no class from before Java 6. */
  private static byte[] withStackMaps(byte[] bytes) {
    ClassTransform newer =
        ClassTransform.endHandler(out -> out.withVersion(ClassFile.JAVA_8_VERSION, 0));
    return FILES.transformClass(
        FILES.parse(bytes),
        ClassTransform.transformingMethodBodies(CodeBuilder::with).andThen(newer));
  }

  /** The class and those made for its lambdas, by internal name, or none if it needs no change. */
  static Map<String, byte[]> rewrite(byte[] bytes) {
    return new Desugar(bytes).transform();
  }

  private Map<String, byte[]> transform() {
    int flags = ACC_STATIC | ACC_SYNTHETIC | (isInterface ? ACC_PUBLIC : 0);
    ClassTransform addHelpers =
        ClassTransform.endHandler(out ->
            helpers.forEach(each -> out.withMethodBody(each.name, each.type, flags, each.body)));
    byte[] bytes =
        FILES.transformClass(
            model, ClassTransform.transformingMethodBodies(this::replace).andThen(addHelpers));
    if (!helpers.isEmpty()) {
      classes.put(model.thisClass().asInternalName(), bytes);
    }
    return classes;
  }

  private void replace(CodeBuilder code, CodeElement element) {
    if (!(element instanceof InvokeDynamicInstruction call)) {
      code.with(element);
      return;
    }
    String bootstrap =
        call.bootstrapMethod().owner().displayName() + "." + call.bootstrapMethod().methodName();
    String name = call.name() + "$plain" + helpers.size();
    if (bootstrap.equals("LambdaMetafactory.metafactory")) {
      String className = model.thisClass().asInternalName() + "$$Lambda" + helpers.size();
      LambdaClass lambda = new LambdaClass(ClassDesc.ofInternalName(className), call);
      helpers.add(new Helper(name, lambda.bridgeType(), lambda::writeBridge));
      classes.put(
          className,
          lambda.build(
              FILES, out -> out.invokestatic(host, name, lambda.bridgeType(), isInterface)));
      lambda.writeCreation(code);
    } else if (bootstrap.equals("SwitchBootstraps.typeSwitch") && TypeSwitch.isOnTypes(call)) {
      helpers.add(new Helper(name, call.typeSymbol(), out -> TypeSwitch.write(call, out)));
      code.invokestatic(host, name, call.typeSymbol(), isInterface);
    } else if (bootstrap.equals("ObjectMethods.bootstrap")
        && !call.name().equalsString("toString")) {
      helpers.add(new Helper(name, call.typeSymbol(), out -> RecordMethods.write(call, out)));
      code.invokestatic(host, name, call.typeSymbol(), isInterface);
    } else {
      code.with(element);
    }
  }
}

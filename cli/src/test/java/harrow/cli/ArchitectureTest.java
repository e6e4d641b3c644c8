package harrow.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import harrow.crypto.Downcall;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.overlay.ParentSelector;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The shape that the design depends on. It is here because only this module sees all others. */
class ArchitectureTest {
  private static final JavaClasses HARROW =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("harrow");

  /** What the simulator drives. A seed repeats its history only if these are pure. */
  private static final String[] SIMULATED = {
    "harrow.protocol..", "harrow.store..", "harrow.node.clients.."
  };

  /**
   * What decides keys, views, order and outcomes. Seat only wires the parts together, and Spreader
   * only chooses who forwards what has been ordered already.
   */
  private static final DescribedPredicate<JavaClass> SAFETY_CORE =
      resideInAnyPackage(
              "harrow.protocol.keytree..",
              "harrow.protocol.roster..",
              "harrow.protocol.session..",
              "harrow.protocol.ordering..",
              "harrow.protocol.stability..",
              "harrow.protocol.membership..")
          .and(not(nameMatching(".*\\.(membership\\.Seat|ordering\\.Spreader)(\\$.*)?")));

  @Test
  void dependenciesPointOneWay() {
    var layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        "crypto protocol store node client serving bridge web tak lab cli".split(" ")) {
      layers = layers.layer(module).definedBy("harrow." + module + "..");
    }
    layers = layers.whereLayer("crypto").mayNotAccessAnyLayer();
    layers = layers.whereLayer("protocol").mayOnlyAccessLayers("crypto");
    layers = layers.whereLayer("store").mayOnlyAccessLayers("protocol", "crypto");
    layers = layers.whereLayer("node").mayOnlyAccessLayers("store", "protocol", "crypto");
    layers = layers.whereLayer("client").mayNotAccessAnyLayer();
    layers = layers.whereLayer("serving").mayOnlyAccessLayers("crypto");
    layers = layers.whereLayer("bridge").mayOnlyAccessLayers("client", "serving");
    layers = layers.whereLayer("web").mayOnlyAccessLayers("client", "crypto", "serving");
    layers = layers.whereLayer("tak").mayOnlyAccessLayers("client", "crypto", "serving");
    layers = layers.whereLayer("lab").mayOnlyBeAccessedByLayers("cli");
    layers.whereLayer("cli").mayNotBeAccessedByAnyLayer().check(HARROW);
  }

  @Test
  void noTwoPackagesDependOnEachOther() {
    slices().matching("harrow.(**)").should().beFreeOfCycles().check(HARROW);
  }

  /** A wrong estimate may cost time or a view change, and must never change an answer. */
  @Test
  void theSafetyCoreKnowsNothingOfTiming() {
    noClasses()
        .that(SAFETY_CORE)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "harrow.protocol.path..",
                    "harrow.protocol.congestion..",
                    "harrow.protocol.liveness..")
                .or(belongToAnyOf(ParentSelector.class)))
        .check(HARROW);
  }

  /**
   * Group only wires the parts together. The other exceptions choose when, and by whom, messages
   * are passed on.
   */
  @Test
  void theSafetyCoreAsksALinkOnlyWhatAChannelAnswers() {
    List<String> channel =
        HARROW.get(Channel.class).getMethods().stream().map(method -> method.getName()).toList();
    noClasses()
        .that(
            SAFETY_CORE.and(
                not(
                    nameMatching(
                        ".*\\.(membership\\.Group|ordering\\.(Upward|Courier|Backpressure))(\\$.*)?"))))
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "it is more of the network than a Channel, or the way to one",
                access ->
                    access.getTargetOwner().isEquivalentTo(Link.class)
                        ? !channel.contains(access.getName())
                        : access.getTargetOwner().isEquivalentTo(Links.class)
                            && !access.getName().equals("to")))
        .check(HARROW);
  }

  @Test
  void theProtocolHasNoSocketsFilesOrThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(SIMULATED)
        .should()
        .accessTargetWhere(
            matching(
                "java\\.(net|nio\\.channels|nio\\.file|util\\.concurrent)\\..*",
                "java\\.io\\.(File|RandomAccessFile).*",
                "java\\.lang\\.(Thread|Runtime|ProcessBuilder)[.$].*",
                "java\\.util\\.Timer.*",
                ".*\\.parallel(Stream)?\\(\\)"))
        .check(HARROW);
  }

  @Test
  void theProtocolHasNoClocksOrAmbientRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(SIMULATED)
        .should()
        .accessTargetWhere(
            matching(
                "java\\.lang\\.System\\.(?!arraycopy).*",
                "java\\.time\\.(?!Duration).*",
                "java\\.lang\\.(Strict)?Math\\.random.*",
                "java\\.util\\.(Date|UUID)\\..*",
                "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
                "java\\.util\\.Collections\\.shuffle\\(java.util.List\\)",
                "java\\.security\\.SecureRandom\\..*",
                "harrow\\.crypto\\.Entropy\\.system.*"))
        .check(HARROW);
  }

  /** The native program has no foreign-function API, and replaces this one class. */
  @Test
  void onlyDowncallAndTheLabUseTheForeignFunctionApi() {
    noClasses()
        .that(resideOutsideOfPackage("harrow.lab..").and(not(belongToAnyOf(Downcall.class))))
        .should()
        .dependOnClassesThat()
        .resideInAPackage("java.lang.foreign")
        .check(HARROW);
  }

  @Test
  void theCheckerSharesNoCodeWithWhatItChecks() {
    noClasses()
        .that()
        .resideInAPackage("harrow.lab.check..")
        .should()
        .transitivelyDependOnClassesThat(
            resideInAPackage("harrow..").and(resideOutsideOfPackage("harrow.lab..")))
        .check(HARROW);
  }

  private static DescribedPredicate<JavaAccess<?>> matching(String... members) {
    Pattern pattern = Pattern.compile(String.join("|", members));
    return DescribedPredicate.describe(
        "it is " + pattern, access -> pattern.matcher(access.getTarget().getFullName()).matches());
  }
}

package harrow.hunt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** The hunt's command line, which {@code dev/store-hunt/hunt} starts. */
public final class Hunt {
  private static final String USAGE =
      "usage: hunt [--small] [--busy] seeds FIRST LAST | show SEED | shrink SEED [RULE]";

  private Hunt() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0 && arguments[0].equals("--busy")) {
      play(Plan::busy, Arrays.copyOfRange(arguments, 1, arguments.length));
    } else {
      play(Plan::of, arguments);
    }
  }

  private static void play(LongFunction<Plan> plans, String[] arguments) {
    if (arguments.length < 2) {
      exitWithUsage();
    }
    long seed = Long.parseLong(arguments[1]);
    String last = arguments[arguments.length - 1];
    switch (arguments[0]) {
      case "seeds" -> System.exit(sweep(plans, seed, Long.parseLong(last)) == 0 ? 0 : 1);
      case "show" -> show(plans.apply(seed));
      case "shrink" -> {
        Plan plan = plans.apply(seed);
        List<Finding.Rule> rules =
            arguments.length > 2 ? List.of(Finding.Rule.valueOf(last)) : Run.of(plan).rules();
        show(rules.isEmpty() ? plan : shrink(plan, rules.getFirst()));
      }
      default -> exitWithUsage();
    }
  }

  private static void exitWithUsage() {
    System.err.println(USAGE);
    System.exit(2);
  }

  private static long sweep(LongFunction<Plan> plans, long first, long last) {
    long failed =
        LongStream.rangeClosed(first, last).parallel().mapToObj(plans).filter(Hunt::fails).count();
    System.out.println(failed + " of " + (last - first + 1) + " seeds failed");
    return failed;
  }

  private static boolean fails(Plan plan) {
    Run.Verdict verdict = Run.of(plan);
    if (!verdict.findings().isEmpty()) {
      String first = verdict.findings().getFirst().toString().replaceAll("\\s+", " ");
      System.out.printf("seed %d %s %.300s%n", plan.seed(), verdict.rules(), first);
    }
    return !verdict.findings().isEmpty();
  }

  /** Leaves out ever shorter runs of steps, as long as the rule still breaks (delta debugging). */
  private static Plan shrink(Plan plan, Finding.Rule rule) {
    for (int length = plan.steps().size() / 2; length > 0; length /= 2) {
      for (int end = plan.steps().size(); end > 0; end -= length) {
        List<Plan.Step> fewer = new ArrayList<>(plan.steps());
        fewer.subList(Math.max(0, end - length), end).clear();
        if (Run.of(plan.with(fewer)).rules().contains(rule)) {
          plan = plan.with(fewer);
        }
      }
    }
    return plan;
  }

  private static void show(Plan plan) {
    Run.Verdict verdict = Run.of(plan);
    System.out.println(plan.weather() + " " + plan.limits() + " " + plan.strain());
    plan.roles().forEach(System.out::println);
    plan.steps().forEach(System.out::println);
    verdict.history().entries().forEach(System.out::println);
    verdict.findings().forEach(System.out::println);
  }
}

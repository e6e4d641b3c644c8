package harrow.hunt;

import static harrow.hunt.Finding.Rule.GARBLED;
import static harrow.hunt.Finding.Rule.NO_ANSWER;
import static harrow.hunt.Finding.Rule.REFUSED_ARRIVED;
import static harrow.hunt.Finding.Rule.WRONG_ANSWER;

import harrow.hunt.History.Entry;
import harrow.protocol.api.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds a history against the promises. It takes the network to be whole at the history's end, so
 * all that a device in service holds is owed to the others.
 */
final class Judge {
  private Judge() {}

  static List<Finding> of(History history) {
    List<Finding> findings = new ArrayList<>();
    judgeAnswers(history, findings);
    // The other judges take each label for a request's.
    if (findings.stream().noneMatch(finding -> finding.rule() == GARBLED)) {
      Messages messages = new Messages(history);
      new ReaderJudge(history, messages, findings).judge();
      new HolderJudge(history, messages, findings).judge();
      new UntoldJudge().judge(history, findings);
      new ValueJudge(history, findings).judge();
      new WillJudge(history, findings).judge();
    }
    return findings;
  }

  private static void judgeAnswers(History history, List<Finding> findings) {
    Map<String, Entry<?>> asked = new LinkedHashMap<>();
    Map<String, Entry<?>> arrived = new LinkedHashMap<>();
    Map<String, Result> results = new HashMap<>();
    Set<String> saved = new HashSet<>();
    for (Entry<?> entry : history.entries()) {
      switch (entry.fact()) {
        case Fact.Asked it -> asked.put(it.label(), entry);
        case Fact.Saved it -> saved.add(it.label());
        case Fact.Stored it -> saved.add(it.label());
        case Fact.Told it -> arrived.putIfAbsent(it.label(), entry);
        case Fact.Value it when !it.label().isEmpty() -> arrived.putIfAbsent(it.label(), entry);
        case Fact.Garbled _ -> findings.add(GARBLED.of("%s", entry));
        case Fact.Outcome(String label, Result result) -> {
          boolean fits =
              result instanceof Result.Unknown unknown
                  ? !unknown.proved()
                  : saved.contains(label) != (result instanceof Result.Refused);
          if (results.putIfAbsent(label, result) != null || !fits) {
            findings.add(WRONG_ANSWER.of("%s", entry));
          }
        }
        default -> {}
      }
    }
    arrived.forEach((label, entry) -> {
      if (!asked.containsKey(label)) {
        findings.add(GARBLED.of("nobody sent %s", entry));
      } else if (results.get(label) instanceof Result.Refused refused) {
        findings.add(REFUSED_ARRIVED.of("%s, though %s", entry, refused));
      }
    });
    List<String> inService = history.inService();
    asked.forEach((label, entry) -> {
      boolean isSent = entry.fact() instanceof Fact.Keep || entry.fact() instanceof Fact.Put;
      if (!results.containsKey(label)
          && (isSent || !saved.contains(label))
          && inService.contains(entry.device())
          && history.isOpen(entry.client(), history.end())) {
        findings.add(NO_ANSWER.of("%s", entry));
      }
    });
  }
}

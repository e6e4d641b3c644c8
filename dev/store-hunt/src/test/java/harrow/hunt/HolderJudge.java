package harrow.hunt;

import static harrow.hunt.Finding.Rule.FALSE_RECEIPT;
import static harrow.hunt.Finding.Rule.NOT_REPLACED;
import static harrow.hunt.Finding.Rule.NO_ANSWER;
import static harrow.hunt.Finding.Rule.NO_FILE;
import static harrow.hunt.Finding.Rule.NO_MESSAGE;
import static harrow.hunt.Finding.Rule.NO_RECEIPT;
import static harrow.hunt.Finding.Rule.VANISHED;

import harrow.hunt.Fact.Change;
import harrow.hunt.History.Entry;
import harrow.hunt.Messages.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Judges what the disks hold, by their listings and downloads, and what receipts say of that. */
record HolderJudge(History history, Messages messages, List<Finding> findings) {
  void judge() {
    Map<String, Entry<Fact.Listed>> listings = new HashMap<>();
    history.all(Fact.Listed.class).forEach(it -> listings.put(it.device(), it));
    for (String device : history.inService()) {
      if (listings.containsKey(device)) {
        messages.all().forEach(message -> judgeHeld(message, listings.get(device)));
      } else {
        findings.add(NO_ANSWER.of("%s lists nothing", device));
      }
    }
    Map<Integer, Entry<Fact.Receipts>> latest = new TreeMap<>();
    for (var receipts : history.all(Fact.Receipts.class)) {
      latest.put(receipts.client(), receipts);
      receipts.fact().stored().forEach(device -> judgeReceipt(receipts, device));
    }
    latest.values().forEach(this::judgeWaiting);
    for (var error : history.all(Fact.NoReceipts.class)) {
      if (messages.get(error.fact().label()).isCurrent(error)
          && history.isUnharmed(error.device(), error)) {
        findings.add(Finding.Rule.WRONG_ANSWER.of("%s, on a sound disk", error));
      }
    }
  }

  private void judgeHeld(Message message, Entry<Fact.Listed> listing) {
    String device = listing.device();
    if (listing.fact().labels().contains(message.label())) {
      if (message.replacements().stream()
          .anyMatch(
              it -> it.wasWith(device, listing, listing) && !isConflict(message, it, listing))) {
        findings.add(NOT_REPLACED.of("%s still holds %s", device, message));
      } else if (!listing.fact().inConflict().contains(message.label())
          && !history.isVoid(message.asked)
          && message.replacements().stream().anyMatch(it -> couldBeToldOf(message, it, device))) {
        findings.add(NOT_REPLACED.of("%s holds %s with no conflict", device, message));
      }
      if (message.asked.fact().file()
          && message.isOwedTo(device)
          && !hasFile(device, message)
          && isFileWithinReach(message)) {
        findings.add(NO_FILE.of("%s lacks the file of %s", device, message));
      }
    } else if (message.isCurrent(listing) && message.isOwedTo(device)) {
      boolean had =
          message.sightings.stream()
              .filter(it -> it.device().equals(device) && it.atUs() < listing.fact().askedUs())
              .anyMatch(it -> history.lasts(it, listing));
      findings.add((had ? VANISHED : NO_MESSAGE).of("%s does not list %s", device, message));
    }
  }

  /**
   * Both stand, and are marked so, if their author had lost the earlier when it sent the later, and
   * has been restarted since or cannot meet it.
   */
  private boolean isConflict(Message earlier, Message later, Entry<Fact.Listed> listing) {
    return !history.lasts(earlier.asked, later.saved == null ? listing : later.saved)
        && !(history.isSameRun(later.asked, listing)
            && history.inService().contains(later.author()))
        && listing.fact().inConflict().contains(earlier.label());
  }

  /** An author that meets a lost message speaks for a replacement that its holders never get. */
  private boolean couldBeToldOf(Message lost, Message later, String device) {
    return later.saved != null
        && !history.lasts(lost.asked, later.asked)
        && history.lasts(later.asked, history.end())
        && history.inService().containsAll(List.of(later.author(), device));
  }

  private boolean hasFile(String device, Message message) {
    return history.all(Fact.Downloaded.class).stream()
        .filter(it -> it.device().equals(device) && it.fact().label().equals(message.label()))
        .anyMatch(it -> it.fact().whole() && history.lasts(it, history.end()));
  }

  private boolean isFileWithinReach(Message message) {
    return history.inService().stream()
        .anyMatch(it ->
            hasFile(it, message)
                || (it.equals(message.author()) && history.lasts(message.asked, history.end())));
  }

  private void judgeReceipt(Entry<Fact.Receipts> receipts, String device) {
    Message message = messages.get(receipts.fact().label());
    for (Entry<?> entry : history.entries().subList(receipts.number(), history.entries().size())) {
      boolean denies =
          switch (entry.fact()) {
            case Fact.Listed it ->
                it.askedUs() >= receipts.atUs() && !it.labels().contains(message.label());
            case Fact.Downloaded it ->
                it.askedUs() >= receipts.atUs()
                    && it.label().equals(message.label())
                    && !it.whole();
            default -> false;
          };
      if (denies
          && entry.device().equals(device)
          && message.isCurrent(entry)
          && !history.happened(Change.DATA_LOST, device, message.asked, entry)) {
        findings.add(
            FALSE_RECEIPT.of("%s, but %s lacks it at %d µs", receipts, device, entry.atUs()));
        return;
      }
    }
  }

  private void judgeWaiting(Entry<Fact.Receipts> receipts) {
    Message message = messages.get(receipts.fact().label());
    Entry<?> end = history.end();
    if (history.isOpen(receipts.client(), end)
        && message.isCurrent(end)
        && history.lasts(message.asked, end)
        && history.inService().contains(receipts.device())) {
      for (String device : history.inService()) {
        if (!device.equals(message.author())
            && message.isOwedTo(device)
            && message.wasWith(device, end, end)
            && !receipts.fact().stored().contains(device)) {
          findings.add(NO_RECEIPT.of("%s has it, but the last word is %s", device, receipts));
        }
      }
    }
  }
}

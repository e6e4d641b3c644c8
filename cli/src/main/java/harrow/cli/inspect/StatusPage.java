package harrow.cli.inspect;

import harrow.cli.front.Ink;
import harrow.cli.front.KeptWords;
import harrow.cli.front.Table;
import harrow.cli.front.Words;
import harrow.client.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * A node's status, laid out to be read at a glance.
 *
 * @param all whether to list every name and peer, however many
 */
record StatusPage(Status status, boolean all) {
  private static final int MOST_PEERS = 20;

  /** Those of single peers come last, and are alike. */
  private static final int MOST_TROUBLES = 8;

  List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add(
        Ink.BOLD.on(status.node())
            + " in site "
            + Words.plain(status.site())
            + ", at "
            + status.listen());
    if (status.selfRevoked()) {
      lines.add(
          Ink.BAD.on(
              "this node's credential is revoked, so no one can hear it: "
                  + Diagnosis.REVOKED_CURE));
    } else if (status.isSaidToBeRevoked()) {
      lines.add(
          Ink.BAD.on(
              "a peer says that this node's credential is revoked: if so, "
                  + Diagnosis.REVOKED_CURE));
    }
    if (status.peers().stream().anyMatch(peer -> peer.reach().equals("name_taken"))) {
      lines.add(
          Ink.BAD.on(
              "a peer says that another device's key has this node's name, and keeps this one out: enrol it under a new name"));
    }
    if (status.peers().stream().anyMatch(peer -> peer.reach().equals("name_in_use"))) {
      lines.add(
          Ink.BAD.on(
              "another device seems to be running under the same name, and one of the twins is kept out: "
                  + Diagnosis.TWIN_CURE));
    }
    for (String twin : status.twins()) {
      lines.add(
          Ink.BAD.on(
              "twins: two devices are running as "
                  + Words.plain(twin)
                  + ": "
                  + Diagnosis.TWIN_CURE));
    }
    for (String group : status.overruled()) {
      lines.add(
          Ink.BAD.on(
              ("overruled: this device's last join or leave of %s has given way to its opposite,"
                      + " which may be later: repeat the one that should stand")
                  .formatted(Words.plain(group))));
    }
    status.troubles().stream()
        .limit(all ? Long.MAX_VALUE : MOST_TROUBLES)
        .forEach(trouble -> lines.add(Ink.WARN.on(Words.plain(trouble.text()))));
    lines.add(uplink(status.uplink()));
    lines.add(
        Ink.FAINT.on(
            "%sruns %s, authority %s, may join %s"
                .formatted(
                    status.version().isEmpty() ? "" : "version " + status.version() + ", ",
                    status.runtime().equals("native") ? "as a native program" : "on the JVM",
                    Words.key(status.authority()),
                    status.grants().isEmpty() ? "no group" : String.join(" ", status.grants()))));
    lines.add("");
    lines.addAll(groups());
    lines.addAll(stores());
    lines.add("");
    lines.addAll(peers());
    List<String> revoked = new ArrayList<>(status.revoked());
    revoked.removeAll(status.reissued().keySet());
    if (!status.revoked().isEmpty()) {
      lines.add("");
    }
    if (!revoked.isEmpty()) {
      lines.add("Revoked: " + Ink.BAD.on(names(revoked)));
    }
    if (!status.reissued().isEmpty()) {
      List<String> valid = new ArrayList<>();
      status
          .reissued()
          .forEach((name, generation) -> valid.add(name + " (generation " + generation + ")"));
      lines.add(
          "Revoked earlier, but in use with a later credential: " + Ink.WARN.on(names(valid)));
    }
    return lines;
  }

  private static String uplink(Status.Uplink uplink) {
    double kbit = uplink.bitsPerS() / 1000.0;
    String rate =
        kbit < 1000
            ? String.format(Locale.ROOT, "%.0f kbit/s", kbit)
            : String.format(Locale.ROOT, "%.1f Mbit/s", kbit / 1000);
    return uplink.congested()
        ? Ink.WARN.on("its uplink was lately full, and is thought to carry " + rate)
        : Ink.FAINT.on("its uplink is thought to carry at least " + rate);
  }

  private List<String> groups() {
    if (status.groups().isEmpty()) {
      return List.of(
          status.grants().isEmpty()
              ? "In no group."
              : "In no group. Join one with `harrow chat GROUP` or `harrow sub GROUP`.");
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(Table.heading("GROUP", "STATE", "KEY", "WHO CAN HEAR YOU"));
    for (Status.Group group : status.groups()) {
      List<String> others =
          Words.names(group.members()).stream().filter(n -> !n.equals(status.node())).toList();
      String side = others.isEmpty() ? Ink.WARN.on("no one") : names(others);
      rows.add(List.of(Ink.BOLD.on(group.group()), state(group), Words.key(group.keyId()), side));
      if (!group.missing().isEmpty()) {
        rows.add(note(Ink.BAD.on("missing: " + names(group.missing()))));
      }
      if (!group.unconfirmed().isEmpty()) {
        rows.add(
            note(
                Ink.WARN.on(
                    "unconfirmed, and only said to belong: " + names(group.unconfirmed()))));
      }
      if (!group.missingComplete()) {
        rows.add(
            note(Ink.WARN.on("others may be missing: the members have yet to say who belongs")));
      }
      if (!group.waitingFor().isEmpty()) {
        rows.add(note(Ink.WARN.on("the new key waits for: " + names(group.waitingFor()))));
      }
      if (!group.unlisted().isEmpty()) {
        rows.add(note(Ink.BAD.on("taking part, but in no view: " + names(group.unlisted()))));
      }
      if (group.bottleneck() instanceof Status.Bottleneck by) {
        rows.add(note(Ink.WARN.on(heldBackBy(by))));
      }
      if (group.heldSends() > 0) {
        rows.add(
            note(
                Ink.WARN.on(
                    Words.count(group.heldSends(), "send") + " held: " + group.heldBecause())));
      }
    }
    return Table.align(rows);
  }

  private static String state(Status.Group group) {
    if (!group.phase().equals("open")) {
      return Ink.WARN.on(group.phase());
    }
    int here = group.members().size();
    return group.missing().isEmpty()
        ? Ink.GOOD.on(here + " here")
        : Ink.WARN.on("split, " + here + " of " + (here + group.missing().size()));
  }

  private List<String> stores() {
    if (status.stores().isEmpty()) {
      return List.of();
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("", "", "", ""));
    rows.add(Table.heading("ON THIS DISK", "KEPT", "VALUES", ""));
    for (Status.Disk disk : status.stores()) {
      String warning =
          !disk.failure().isEmpty()
              ? Ink.BAD.on(disk.failure())
              : disk.soleHolder() ? Ink.WARN.on("some are on no other disk yet") : "";
      rows.add(
          List.of(
              Ink.BOLD.on(disk.group()),
              Words.count(disk.keptMessages(), "message") + ", " + KeptWords.size(disk.keptBytes()),
              KeptWords.size(disk.valueBytes()),
              warning));
    }
    return Table.align(rows);
  }

  private List<String> peers() {
    if (status.peers().isEmpty()) {
      return List.of("No peers known. Give the node one with --peer IP:PORT.");
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        Table.heading("PEER", "SITE", "ADDRESS", "ROUND TRIP", "PACKETS", "LINK", "A DAY", "WAY"));
    status.peers().stream()
        .sorted(
            Comparator.comparing((Status.Peer peer) -> peer.reach().equals("idle"))
                .thenComparing(peer -> peer.reach().equals("up"))
                .thenComparing(Status.Peer::name))
        .limit(all ? Long.MAX_VALUE : MOST_PEERS)
        .forEach(peer -> rows.add(row(peer)));
    List<String> lines = new ArrayList<>(Table.align(rows));
    int hidden = status.peers().size() - (rows.size() - 1);
    if (hidden > 0) {
      lines.add(Ink.FAINT.on("and " + hidden + " more: see --all"));
    }
    long total =
        status.peers().stream()
            .map(Status.Peer::way)
            .filter(way -> !way.local())
            .mapToLong(Status.Way::bytesPerDay)
            .sum();
    lines.add(
        Ink.FAINT.on(
            megabytes(total) + " a day over the uplink, at the rate of the last few minutes"));
    return lines;
  }

  private static List<String> row(Status.Peer peer) {
    Ink ink =
        switch (peer.reach()) {
          case "up" -> Ink.GOOD;
          case "idle", "probing" -> Ink.FAINT;
          default -> Ink.BAD;
        };
    return List.of(
        orDash(peer.name()),
        orDash(peer.site()),
        peer.address(),
        peer.rttMs() > 0 && ink != Ink.BAD ? millis(peer.rttMs()) : "-",
        peer.packetBytes() > 0 && ink != Ink.BAD ? peer.packetBytes() + " B" : "-",
        ink.on(peer.reach().replace('_', ' ')),
        peer.way().bytesPerDay() > 0 ? megabytes(peer.way().bytesPerDay()) : "-",
        peer.packetBytes() > 0 && ink != Ink.BAD ? way(peer.way()) : "-");
  }

  static String way(Status.Way way) {
    return (way.through().isEmpty() ? "direct" : "through " + Words.plain(way.through()))
        + (way.tcp() ? ", over TCP" : "")
        + (way.toRelay() ? " (a relay)" : "");
  }

  static String megabytes(long bytes) {
    return String.format(Locale.ROOT, bytes < 1e7 ? "%.1f MB" : "%.0f MB", bytes / 1e6);
  }

  static String millis(double ms) {
    return String.format(Locale.ROOT, ms < 10 ? "%.1f ms" : "%.0f ms", ms);
  }

  private String names(List<String> names) {
    return all ? Words.plain(String.join(", ", names)) : Words.list(names);
  }

  private static String orDash(String text) {
    return text.isEmpty() ? "-" : Words.plain(text);
  }

  private static List<String> note(String text) {
    return List.of("", "", "", text);
  }

  private static String heldBackBy(Status.Bottleneck by) {
    return by.peer().isEmpty()
        ? "held back by the " + by.cause() + " of " + by.node()
        : "held back by the link between " + by.node() + " and " + by.peer();
  }
}

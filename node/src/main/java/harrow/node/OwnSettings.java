package harrow.node;

import harrow.node.clients.Switchboard;
import harrow.node.settings.Options;
import harrow.node.settings.Source;
import harrow.node.state.NamedGroups;
import harrow.node.trouble.Trouble;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Keeps the node in the groups that its settings name, at the start and at each reload. Of a naming
 * and a leave, the later stands, and so it is with a coordinator's instruction. Whatever the
 * settings say that is not in force is a trouble.
 */
final class OwnSettings implements Switchboard.Reloader {
  private final Source first;
  private final NamedGroups named;
  private final Switchboard switchboard;
  private final OwnCredential credential;
  private final FleetHost fleet;
  private final Consumer<LongConsumer> loop;
  private final Log log;
  private final List<String> dropped = new ArrayList<>();
  private Source latest;

  OwnSettings(
      Source source,
      NamedGroups named,
      Switchboard switchboard,
      OwnCredential credential,
      FleetHost fleet,
      Consumer<LongConsumer> loop,
      Log log) {
    first = latest = source;
    this.named = named;
    this.switchboard = switchboard;
    this.credential = credential;
    this.fleet = fleet;
    this.loop = loop;
    this.log = log;
  }

  void start(long nowUs) {
    switchboard.stayAfterJoins(group -> latest.options().groups().contains(group), named::note);
    switchboard.windUp(group -> credential.identity().hasLost(group));
    for (String group : named.forgotten()) {
      if (credential.identity().latest().grants(group)) {
        var _ = switchboard.protocol().resign(nowUs, group);
      }
    }
    named.adopt(switchboard.protocol()::hasLeft);
    fleet.start(nowUs, first.options().groups());
    take(nowUs, first);
  }

  /** The credential goes first, since it may grant a group that the settings add. */
  @Override
  public void reload(Consumer<List<String>> granted, Consumer<String> failed) {
    Consumer<Exception> refused =
        e -> failed.accept("the credential was read, but the settings fail: " + e.getMessage());
    credential.reload(grants -> reread(() -> granted.accept(grants), refused), failed);
  }

  private void reread(Runnable done, Consumer<Exception> refused) {
    Runnable read =
        () -> {
          try {
            Source found = Source.read(first.flags(), first.file());
            loop.accept(nowUs -> answer(nowUs, found, done, refused));
          } catch (IOException | RuntimeException e) {
            loop.accept(_ -> refused.accept(e));
          }
        };
    Thread.ofPlatform().name("reload").daemon().start(read);
  }

  private void answer(long nowUs, Source found, Runnable done, Consumer<Exception> refused) {
    try {
      take(nowUs, found);
    } catch (IllegalArgumentException refusal) {
      refused.accept(refusal);
      return;
    }
    fleet.readList();
    done.run();
  }

  private void take(long nowUs, Source source) {
    List<String> groups = fleet.groupsGiven(source.options().groups());
    for (String group : groups) {
      if (!named.has(group) || !switchboard.protocol().hasLeft(group)) {
        switchboard.stayIn(nowUs, group);
      }
    }
    dropped.addAll(latest.options().groups());
    dropped.removeAll(source.options().groups());
    dropped.removeAll(groups);
    named.replace(groups);
    latest = source;
    troubles().forEach(trouble -> log.warn(trouble.text()));
  }

  List<Trouble> troubles() {
    Options options = latest.options();
    List<String> texts = new ArrayList<>();
    for (String group : options.groups()) {
      if (named.has(group) && switchboard.protocol().hasLeft(group)) {
        texts.add(
            "the settings name %s, but this device has since left it, and stays out until a client joins"
                .formatted(group));
      }
    }
    List<String> pending = new ArrayList<>(options.differencesFrom(first.options()));
    if (!dropped.stream().allMatch(switchboard.protocol()::hasLeft)) {
      pending.add("groups that were taken out");
    }
    if (!pending.isEmpty()) {
      texts.add("these changes of the settings wait for a restart: " + String.join(", ", pending));
    }
    if (!latest.inFile().groups().equals(first.inFile().groups())
        && !first.flags().groups().isEmpty()) {
      texts.add("the file's groups have changed, but --group overrides them");
    }
    return texts.stream().map(text -> new Trouble(Trouble.Cause.SETTINGS, text)).toList();
  }
}

package harrow.protocol.keytree;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.keytree.Word.NodeKey;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A balanced binary tree, built level by level once the roll call has said who is there.
 *
 * <p>The root announces the {@link Layout}. Each node's sponsor sends its blinded key along the
 * roll call's tree to the sponsor of the node above, and up as far as the member whose branch holds
 * all who need it. No level waits for any other branch. When the root reaches the top it installs,
 * and each relay adds the keys that its child's branch lacks.
 */
final class LevelByLevel implements KeyTree {
  private record Branch(Link link, int offset, int size) {}

  private record Build(Layout layout, Levels levels, Span mine) {
    Span spanOf(Branch branch) {
      return new Span(mine.from() + branch.offset, mine.from() + branch.offset + branch.size);
    }
  }

  private final Call call;
  private final @Nullable Link caller;
  private final Climber climber;
  private final byte[] blindedLeaf;
  private final Map<Link, byte[]> offered = new HashMap<>();
  private final List<Branch> branches = new ArrayList<>();
  private final Writer outline = new Writer(1).u8(0);
  private @Nullable Build build;
  private boolean closed;
  private boolean failed;

  LevelByLevel(Call call, @Nullable Link caller, Climber climber) {
    this.call = call;
    this.caller = caller;
    this.climber = climber;
    blindedLeaf = climber.blinded();
  }

  @Override
  public OptionalInt add(Link child, byte[] childKey) {
    byte[] depths = offered.remove(child);
    if (closed || depths == null) {
      return OptionalInt.empty();
    }
    branches.add(new Branch(child, outline.size(), depths.length));
    for (byte depth : depths) {
      outline.u8(depth + 1);
    }
    return OptionalInt.of(branches.size() - 1);
  }

  @Override
  public boolean close() {
    if (!closed) {
      closed = true;
      if (caller == null) {
        begin(outline.toBytes(), 0);
      } else {
        tell(caller, new Word.Outline(outline.toBytes()));
      }
    }
    return caller != null || (build != null && build.levels.isAtTop());
  }

  @Override
  public void receive(Link from, byte[] body) {
    boolean fromBranch = branches.stream().anyMatch(branch -> branch.link == from);
    switch (Word.read(new Reader(body))) {
      case Word.Outline(byte[] depths) -> offered.put(from, depths);
      case Word.Begin(byte[] depths, int place) -> {
        require(from == caller && closed && build == null, "a beginning out of turn");
        require(
            depths.length <= Roster.MAX_MEMBERS && place + outline.size() <= depths.length,
            "a false outline");
        begin(depths, place);
      }
      case NodeKey key -> {
        if (build != null && (from == caller || fromBranch)) {
          pass(build, key, from);
          sponsor(build);
        }
      }
      case Word.Failed _ -> {
        if (fromBranch) {
          fail();
        }
      }
    }
  }

  private void begin(byte[] depths, int place) {
    Layout layout = new Layout(depths);
    build =
        new Build(
            layout, new Levels(layout, place, climber), new Span(place, place + outline.size()));
    for (Branch branch : branches) {
      tell(branch.link, new Word.Begin(depths, place + branch.offset));
    }
    sponsor(build);
  }

  private void sponsor(Build building) {
    building.levels.sponsor(key -> pass(building, key, null));
  }

  private void pass(Build building, NodeKey key, @Nullable Link from) {
    Span above = building.layout.parentOf(key.node());
    building.levels.note(key);
    if (caller != null && from != caller && !building.mine.covers(above)) {
      tell(caller, key);
    }
    for (Branch branch : branches) {
      if (branch.link != from && building.spanOf(branch).holds(above.sponsor())) {
        tell(branch.link, key);
      }
    }
  }

  /** Unlike a fold, this tree still needs its members after they have answered. */
  @Override
  public void lose(Link child) {
    for (Branch branch : branches) {
      if (branch.link == child
          && (build == null || !build.levels.hasHeardAllOf(build.spanOf(branch)))) {
        fail();
      }
    }
  }

  private void fail() {
    if (caller != null && !failed) {
      tell(caller, new Word.Failed());
    }
    failed = true;
  }

  @Override
  public Step stepFor(int slot) {
    // Our own leaf comes first, since a step may not be empty.
    Writer keys = new Writer(0).raw(blindedLeaf);
    if (build != null) {
      keys.list(
          build.levels.copathFor(build.spanOf(branches.get(slot)), build.mine), NodeKey::write);
    }
    return new Step(blindedLeaf, keys.toBytes());
  }

  @Override
  public Optional<ViewKey> key(List<Step> steps, byte[] terms) {
    if (build == null) {
      return Optional.empty();
    }
    for (Step step : steps) {
      Reader keys = new Reader(step.sealedCopath());
      keys.raw(Step.KEY_BYTES);
      for (Word word : keys.list(2 * Roster.MAX_MEMBERS, Word::read)) {
        if (word instanceof NodeKey key) {
          build.levels.note(key);
        }
      }
    }
    return build.levels.finish(terms);
  }

  private void tell(Link link, Word word) {
    Writer body = new Writer(48);
    word.write(body);
    new RollCallFrame.Aside(call.group(), call.attempt(), body.toBytes()).sendTo(link);
  }

  @Override
  public byte[] blinded() {
    return blindedLeaf;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  @Override
  public boolean hasFailed() {
    return failed && caller == null;
  }

  @Override
  public void erase() {
    climber.erase();
  }
}

package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Pair.Client;
import harrow.node.store.Deferred;
import harrow.node.store.Job;
import harrow.node.store.MachineTime;
import harrow.node.store.SqliteStorage;
import harrow.protocol.api.Payload;
import harrow.store.Limits;
import harrow.store.PostReader;
import harrow.store.Replicas;
import harrow.store.kept.LivePost;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A live message can come with a node's first view, before its store has any neighbours. */
class KeptReturnTest {
  private final Pair pair = new Pair();
  private final List<SqliteStorage> disks = new ArrayList<>();
  @TempDir private Path directory;

  @Test
  void aMemberThatReturnsAmidKeptMessagesHearsEachOnce() {
    useStore(pair.ana, "ana");
    useStore(pair.bo, "bo");
    Client sender = pair.join(pair.bo);
    Client away = pair.join(pair.ana);
    sender.awaitMembers(2);
    pair.runFor(6 * SECOND);
    away.leave().await(Notice.Left.class);
    sender.awaitMembers(1);

    away.heard.clear();
    away.join();
    away.backlogBytes = 1;
    int sent = 0;
    for (; sent < 2000 && !isInCompany(away); sent++) {
      var send = new Request.Send(GROUP, "order", new Payload(new byte[1], false));
      sender.ask(new Request.ForStore(new KeptRequest.Keep(send, 60, "", null)));
      // A busy node reads the view and its first message in one cycle.
      pair.anaPaused = sent % 8 != 0;
      pair.runFor(MS);
    }
    pair.runFor(8 * MS);
    pair.anaPaused = false;
    pair.runFor(8 * MS);
    away.backlogBytes = 0;
    pair.runFor(5 * SECOND);

    assertThat(away.all(Notice.Message.class)).as("those that came live").isNotEmpty();
    assertThat(numbersHeardBy(away))
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(1, sent).boxed().toList());
  }

  @AfterEach
  void closeDisks() {
    disks.forEach(SqliteStorage::close);
  }

  private static boolean isInCompany(Client client) {
    return client.all(Notice.View.class).stream().anyMatch(it -> it.view().members().size() == 2);
  }

  private static List<Long> numbersHeardBy(Client client) {
    List<Long> numbers = new ArrayList<>();
    for (Notice notice : client.heard) {
      if (notice instanceof Notice.Message live) {
        numbers.add(LivePost.of(live.message().payload()).post().seq());
      } else if (notice instanceof Notice.FromStore(String _, KeptNotice kept)
          && kept.news() instanceof KeptNotice.Told(PostReader.Message late)) {
        numbers.add(late.post().seq());
      }
    }
    return numbers;
  }

  /** Gives the node a real store, which does its jobs whenever it is polled. */
  private void useStore(Switchboard node, String name) {
    Identity identity = pair.identities.get(name);
    Entropy entropy = Entropy.seeded(disks.size());
    MachineTime time = new MachineTime(() -> pair.nowUs, () -> pair.nowUs, "boot", 0);
    disks.add(new SqliteStorage(directory.resolve(name), identity, entropy, time, _ -> {}));
    List<Job<?>> jobs = new ArrayList<>();
    Queue<Consumer<Replicas.Outputs>> answers = new ArrayDeque<>();
    Replicas replicas =
        new Replicas(
            identity, disks.getLast(), Limits.DEFAULT, new Deferred(answers::add), _ -> {});
    Store store =
        new Store() {
          @Override
          public boolean mayHoldRecords() {
            return false;
          }

          @Override
          public <T> Ticket write(Function<Replicas, T> work, Consumer<Answer<T>> done) {
            jobs.add(new Job<>(true, work, done));
            return jobs.getLast();
          }

          @Override
          public <T> void read(Function<Replicas, T> work, Consumer<Answer<T>> done) {
            jobs.add(new Job<>(false, work, done));
          }

          @Override
          public void poll(Replicas.Outputs outputs) {
            Job.runAll(replicas, jobs, answers::add);
            jobs.clear();
            replicas.advance();
            while (!answers.isEmpty()) {
              answers.remove().accept(outputs);
            }
          }
        };
    node.useStore(store, identity.authority(), entropy);
  }
}

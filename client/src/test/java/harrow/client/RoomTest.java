package harrow.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RoomTest {
  private static final int FULL = 768 << 10;

  private final Room room = new Room(Priority.NORMAL);
  private final Set<Thread> admitted = ConcurrentHashMap.newKeySet();

  @Test
  void aSmallSendDoesNotOvertakeALargeOneOfItsGroup() throws InterruptedException {
    room.take("g", FULL - 2000);
    Thread large = asks("g", 60_000);
    Thread small = asks("g", 1500);
    assertThat(small.isAlive()).as("the small one waits").isTrue();
    room.take("other", 1500);
    room.release("g", FULL - 2000);
    large.join();
    small.join();
  }

  @Test
  void norOneThatWaitsForTheRoomOfAllGroupsUnlessThatGivesUp() throws InterruptedException {
    for (int i = 0; i < 8; i++) {
      room.take("g" + i, FULL - 2000);
    }
    Thread large = asks("g", 60_000);
    Thread small = asks("other", 1500);
    assertThat(small.isAlive()).as("the small one waits").isTrue();
    large.interrupt();
    small.join();
  }

  /** To wake all of thousands at each outcome starved the thread that reads the node's events. */
  @Test
  void aWaiterIsNotWokenForRoomThatIsNotItsOwn() throws InterruptedException {
    room.take("g", FULL);
    Thread waiter = asks("g", 1500);
    long waits = waitsOf(waiter);
    for (int i = 0; i < 50; i++) {
      room.take("other", 1500);
      room.release("other", 1500);
      Thread.sleep(2);
    }
    assertThat(waitsOf(waiter) - waits)
        .as("wake-ups, of which a few may be spurious")
        .isLessThan(10);
    room.release("g", FULL);
    waiter.join();
  }

  @Test
  void oneThatGivesUpLeavesAllTheRoom() throws InterruptedException {
    for (int i = 0; i < 200; i++) {
      room.take("g", FULL);
      Thread waiter = asks("g", FULL);
      waiter.interrupt();
      room.release("g", FULL);
      waiter.join();
      if (admitted.remove(waiter)) {
        room.release("g", FULL);
      }
    }
  }

  private static long waitsOf(Thread thread) {
    return ManagementFactory.getThreadMXBean().getThreadInfo(thread.threadId()).getWaitedCount();
  }

  /** Returns once the thread has its room or waits for it. */
  private Thread asks(String group, int bytes) throws InterruptedException {
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              try {
                room.take(group, bytes);
                admitted.add(Thread.currentThread());
              } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
              }
            });
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    return thread;
  }
}

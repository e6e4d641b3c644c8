package harrow.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RoomTest {
  private static final int FULL = 768 << 10;

  private final Room room = new Room(Priority.NORMAL);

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

  /** Returns once the thread has its room or waits for it. */
  private Thread asks(String group, int bytes) throws InterruptedException {
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              try {
                room.take(group, bytes);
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

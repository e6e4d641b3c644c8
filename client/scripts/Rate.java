import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Send;

/** Floods a group from one thread. Takes SOCKET GROUP BYTES text|data SECONDS, and prints the rate. */
void main(String[] args) throws IOException {
  String group = args[1];
  String text = "x".repeat(Integer.parseInt(args[2]));
  Payload payload =
      args[3].equals("text") ? new Payload.Text(text) : new Payload.Data(text.getBytes());
  long spanNs = (long) (Double.parseDouble(args[4]) * 1e9);
  AtomicLong heard = new AtomicLong();
  AtomicLong stable = new AtomicLong();
  Consumer<Event> listener =
      event -> {
        if (event instanceof Event.Message message && message.payload().equals(payload)) {
          heard.incrementAndGet();
        }
      };
  Consumer<Outcome> tally = outcome -> stable.addAndGet(outcome instanceof Outcome.Stable ? 1 : 0);
  try (Client client = Client.connect(Path.of(args[0]), listener)) {
    client.join(group).join();
    long rate = 0;
    // The first round warms the JVM.
    for (int round = 0; round < 2; round++) {
      long beganNs = System.nanoTime();
      long sent = 0;
      CompletableFuture<Void> last;
      do {
        last = client.send(Send.of(group, payload)).thenAccept(tally);
        sent++;
      } while (System.nanoTime() - beganNs < spanNs);
      last.join();
      rate = sent * 1_000_000_000 / (System.nanoTime() - beganNs);
      if (stable.getAndSet(0) != sent || heard.getAndSet(0) != sent) {
        throw new IllegalStateException("not every message was delivered and stable");
      }
    }
    System.out.println(rate);
  }
}

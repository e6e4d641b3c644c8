import harrow.client.Client;
import harrow.client.Saved;
import harrow.client.Send;
import java.time.Duration;

/**
 * Sends each line of its input as a kept order, exactly once: {@code java Orders.java GROUP BATCH}.
 * It keeps no state. If it or its node is killed, run it again with the same batch and input.
 */
class Orders {
  void main(String[] args) throws Exception {
    String group = args[0];
    try (Client client = Client.connect(_ -> {})) {
      client.join(group).get();
      int number = 0;
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        Send order = Send.text(group, line).once(args[1] + ":" + ++number);
        Saved saved = client.keeping().send(order, Duration.ofHours(24)).get();
        IO.println(saved.id() + (saved.repeat() ? " saved before" : " saved"));
      }
    }
  }
}

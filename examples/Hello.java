import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Repeats;
import harrow.client.Send;

/** Says hello to a group once someone else is in it: {@code java Hello.java GROUP}. */
class Hello {
  private final Repeats repeats = new Repeats();

  void main(String[] args) throws Exception {
    String group = args[0];
    try (Client client = Client.connect(this::show)) {
      client.join(group).get();
      Send hello = Send.text(group, "hello from Java").toAtLeast(2).resending(3);
      IO.println(
          switch (client.send(hello).get()) {
            case Outcome.Stable stable -> "stable with " + stable.reached().size() + " members";
            case Outcome.Partial partial -> "saved, except with " + partial.missing();
            case Outcome.Unknown _ -> "it may or may not have arrived";
            case Outcome.Refused refused -> "not sent: " + refused.reason();
          });
      client.leave(group).get();
    }
  }

  void show(Event event) {
    switch (event) {
      case Event.View view -> IO.println("key " + view.keyId() + " for " + view.members());
      case Event.Message message -> repeats.admit(message).ifPresent(this::print);
      default -> {}
    }
  }

  void print(Event.Message message) {
    if (message.payload() instanceof Payload.Text(String text)) {
      IO.println(message.from().name() + (message.proved() ? ": " : " (unproved): ") + text);
    }
  }
}

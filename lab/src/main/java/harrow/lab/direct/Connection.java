package harrow.lab.direct;

/** The requests of one client connection. None may block, or call back into the application. */
public interface Connection {
  void join(String group);

  void leave(String group);

  /** Sends binary data, with the default hold. The outcome must bring the ref back. */
  void send(String group, long ref, byte[] payload);

  /** Asks for the node's status, to be handed to the application. */
  void status();
}

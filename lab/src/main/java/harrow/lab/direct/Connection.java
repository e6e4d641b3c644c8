package harrow.lab.direct;

import harrow.lab.scenario.Handling;

/** The requests of one client connection. None may block, or call back into the application. */
public interface Connection {
  void join(String group);

  void leave(String group);

  /** Sends binary data. The outcome must bring the ref back. */
  void send(String group, long ref, byte[] payload, Handling handling);

  /** Asks for the node's status, to be handed to the application. */
  void status(boolean withPeers);
}

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.client.Client;
import harrow.client.Saved;
import harrow.client.Send;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
      for (byte[] line = readLine(); line.length > 0; line = readLine()) {
        String text = new String(line, UTF_8).replaceFirst("\r?\n\\z", "");
        Send order = Send.text(group, text).once(args[1] + ":" + ++number);
        Saved saved = client.keeping().send(order, Duration.ofHours(24)).get();
        if (saved.mayHaveLapsed()) {
          throw new IOException("line " + number + " was not sent: its token was used long ago");
        }
        IO.println(saved.id() + (saved.repeat() ? " saved before" : " saved"));
      }
    }
  }

  /** With its newline, which only a file may lack: a pipe ends so when its writer has died. */
  byte[] readLine() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int next = System.in.read(); next >= 0; next = System.in.read()) {
      line.write(next);
      if (next == '\n') {
        return line.toByteArray();
      }
    }
    if (line.size() > 0 && !Files.isRegularFile(Path.of("/proc/self/fd/0"))) {
      throw new IOException("the last line has no newline, and may have been cut short");
    }
    return line.toByteArray();
  }
}

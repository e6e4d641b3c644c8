package harrow.lab.hosts;

import com.fasterxml.jackson.databind.ObjectMapper;
import harrow.lab.record.SeatRecord;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** A TCP connection that carries notes, each as compressed JSON after its length. */
final class Channel implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int CONNECT_TIMEOUT_MS = 10_000;

  /** Connections that last are pinged much more often than this. */
  private static final int READ_TIMEOUT_MS = 300_000;

  static {
    JSON.registerSubtypes(Note.class.getPermittedSubclasses());
    JSON.addMixIn(SeatRecord.Tenure.class, RepeatedLists.class);
  }

  private final Socket socket;
  private final DataInputStream in;

  Channel(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(READ_TIMEOUT_MS);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1024));
  }

  /** Connects from this machine's listed address, by which the other knows it. */
  static Channel open(Hosts hosts, int from, int to) throws IOException {
    Socket socket = new Socket();
    try {
      socket.bind(new InetSocketAddress(hosts.addresses().get(from), 0));
      socket.connect(hosts.lab(to), CONNECT_TIMEOUT_MS);
      return new Channel(socket);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  static byte[] encode(Note note) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(new byte[Integer.BYTES]);
    try (Deflater quick = new Deflater(Deflater.BEST_SPEED);
        OutputStream out = new DeflaterOutputStream(bytes, quick)) {
      JSON.writerFor(Note.class).writeValue(out, note);
    }
    byte[] frame = bytes.toByteArray();
    ByteBuffer.wrap(frame).putInt(frame.length - Integer.BYTES);
    return frame;
  }

  static Note decode(DataInputStream frames) throws IOException {
    int length = frames.readInt();
    byte[] frame = frames.readNBytes(Math.max(0, length));
    if (frame.length != length) {
      throw new EOFException("a note was cut short");
    }
    try (InputStream json = new InflaterInputStream(new ByteArrayInputStream(frame))) {
      return JSON.readValue(json, Note.class);
    }
  }

  void send(Note note) throws IOException {
    send(encode(note));
  }

  synchronized void send(byte[] encoded) throws IOException {
    socket.getOutputStream().write(encoded);
  }

  Note receive() throws IOException {
    return decode(in);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

package harrow.bridge;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import javax.crypto.Cipher;
import javax.crypto.KeyGenerator;
import javax.crypto.spec.GCMParameterSpec;

/**
 * Holds payloads outside the heap, in a file without a name. The node encrypts its store, so this
 * is encrypted too, under a key that ends with the process. Any queue may refer to a payload, so
 * its slot is free again only when the garbage collector says so.
 */
final class BodyFile {
  private static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;

  /** The file grows by no more than this for payloads that only await the collector. */
  private static final long MOST_RELEASED_BYTES = 64 << 20;

  private final class Filed implements Body {
    private final long offset;
    private final long nonce;
    private final int length;

    Filed(long offset, long nonce, int length) {
      this.offset = offset;
      this.nonce = nonce;
      this.length = length;
    }

    @Override
    public int length() {
      return length;
    }

    @Override
    public byte[] bytes() {
      ByteBuffer sealed = ByteBuffer.allocate(length + TAG_BYTES);
      try {
        while (sealed.hasRemaining()) {
          if (channel.read(sealed, offset + sealed.position()) < 0) {
            throw new EOFException();
          }
        }
        return crypt(Cipher.DECRYPT_MODE, nonce, sealed.array());
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read a retained message back from its file", e);
      }
    }
  }

  private static final class Slot extends PhantomReference<Filed> {
    final long offset;
    final int bytes;

    Slot(Filed body, int bytes, ReferenceQueue<Filed> unused) {
      super(body, unused);
      this.bytes = bytes;
      offset = body.offset;
    }
  }

  private final FileChannel channel;
  private final Cipher cipher;
  private final Key key;
  private final Set<Slot> slots = new HashSet<>();
  private final ReferenceQueue<Filed> unused = new ReferenceQueue<>();

  /** Their offsets by their sizes, which are powers of two. */
  private final Map<Integer, Queue<Long>> free = new HashMap<>();

  private long endBytes;
  private long releasedBytes;
  private long lastNonce;

  BodyFile(Path directory) throws IOException {
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
      key = KeyGenerator.getInstance("AES").generateKey();
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
    Path file = Files.createTempFile(directory, "harrow-mqtt", null);
    channel = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
  }

  Body add(byte[] bytes) throws IOException {
    ByteBuffer sealed = ByteBuffer.wrap(crypt(Cipher.ENCRYPT_MODE, ++lastNonce, bytes));
    int slotBytes = Integer.highestOneBit(2 * sealed.remaining() - 1);
    long offset = takeSlot(slotBytes);
    try {
      while (sealed.hasRemaining()) {
        channel.write(sealed, offset + sealed.position());
      }
    } catch (IOException e) {
      freeOf(slotBytes).add(offset);
      throw e;
    }
    Filed body = new Filed(offset, lastNonce, bytes.length);
    slots.add(new Slot(body, slotBytes, unused));
    return body;
  }

  /** Its first holder needs it no more. */
  void release(Body body) {
    releasedBytes += body.length();
  }

  long sizeBytes() {
    return endBytes;
  }

  private long takeSlot(int bytes) {
    reclaim();
    if (freeOf(bytes).isEmpty() && releasedBytes >= MOST_RELEASED_BYTES) {
      // What stands for a payload in the heap is so small that nothing else may call for this.
      releasedBytes = 0;
      System.gc();
      slots.stream().filter(slot -> slot.refersTo(null)).toList().forEach(this::reclaim);
    }
    if (freeOf(bytes).poll() instanceof Long offset) {
      return offset;
    }
    endBytes += bytes;
    return endBytes - bytes;
  }

  private void reclaim() {
    for (Reference<?> next = unused.poll(); next instanceof Slot slot; next = unused.poll()) {
      reclaim(slot);
    }
  }

  private void reclaim(Slot slot) {
    if (slots.remove(slot)) {
      freeOf(slot.bytes).add(slot.offset);
    }
  }

  private Queue<Long> freeOf(int bytes) {
    return free.computeIfAbsent(bytes, _ -> new ArrayDeque<>());
  }

  /** The thread that saves sessions reads payloads too. */
  private synchronized byte[] crypt(int mode, long nonce, byte[] input) throws IOException {
    try {
      byte[] iv = ByteBuffer.allocate(NONCE_BYTES).putLong(nonce).array();
      cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, iv));
      return cipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }
}

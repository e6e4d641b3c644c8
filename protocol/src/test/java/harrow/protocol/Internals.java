package harrow.protocol;

import harrow.crypto.Aead;
import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Revocation;
import harrow.protocol.api.Address;
import harrow.protocol.directory.Directory;
import harrow.protocol.keytree.Fold;
import harrow.protocol.keytree.ViewKey;
import harrow.protocol.link.Links;
import harrow.protocol.membership.Group;
import harrow.protocol.ordering.View;
import harrow.protocol.session.Session;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What the thief of a running device can read and change: its secrets, and its private state. No
 * other test code names a private field, so a renamed field is mended here alone. Frames go through
 * {@link Wiretap}.
 */
public final class Internals {
  private final Engine engine;

  public Internals(Engine engine) {
    this.engine = engine;
  }

  public Station station() {
    return engine.station();
  }

  public Links links() {
    return engine.dispatcher().links;
  }

  /** The installed view of a group, open or ended; null if there is none. */
  public View view(String group) {
    return group(group) == null ? null : read(group(group), "views", "current");
  }

  /** How many sends it has sealed in that view, and has yet to give an outcome. */
  public int openSends(String group) {
    return view(group) == null ? 0 : read(view(group).pending(), "messages");
  }

  /** The node's secrets in the roll call that is under way. */
  public Fold fold(String group) {
    return read(group(group), "seat", "rekey", "phase", "attempt", "rollCall", "fold");
  }

  public static ViewKey key(View view) {
    return read(view, "key");
  }

  public static Aead cipher(View view) {
    return read(key(view), "cipher");
  }

  /** The session in which it would now send to that peer. */
  public Session session(String peer) {
    return Internals.<Deque<Session>>read(links().find(peer), "sessions", "open").peekLast();
  }

  /** Every key with which it could open a packet of any session. */
  public List<Aead> receivingCiphers() {
    return links().all().stream()
        .flatMap(link -> Internals.<Collection<?>>read(link, "sessions", "open").stream())
        .flatMap(session ->
            Stream.<Aead>of(
                read(session, "keys", "receiving", "cipher"), read(session, "keys", "previous")))
        .filter(Objects::nonNull)
        .toList();
  }

  /** The weight of what the attempt under way has fetched of old views. */
  public int fetchedWeight(String group) {
    return read(group(group), "seat", "rekey", "latestFlush", "flush", "fetchedWeight");
  }

  public long expressBytesQueued() {
    return bytesQueued("expressOut");
  }

  public long controlBytesQueued() {
    return bytesQueued("controlOut");
  }

  /** The number of the node that it takes for the root of the directory. */
  public long directoryRoot() {
    return read(engine, "directory", "backbone", "root");
  }

  /** Its directory knows of these peers alone. */
  public void setDirectoryPeers(List<Address> peers) {
    ((List<?>) read(engine, "directory", "neighbours", "entries")).clear();
    peers.forEach(peer -> ((Directory) read(engine, "directory")).seek(List.of(peer)));
  }

  public void setContact(Contact contact) {
    write(station(), "contact", contact);
  }

  public void setEntropy(Entropy entropy) {
    write(station(), "entropy", entropy);
  }

  /** Sets the memory that it has for the messages of all its views. */
  public void setBacklogBytes(long bytes) {
    write(station().backlogs, "bytes", bytes);
  }

  /** As if that memory had just run out for the group's present view. */
  public void exhaustBacklog(String group) {
    write(read(group(group), "seat", "traffic"), "satedView", view(group).id());
  }

  /** Files a revocation under any name, unchecked, which saves signing thousands. */
  public void plantRevocation(String name, Revocation revocation) {
    Internals.<Map<String, Revocation>>read(station().revocations, "byName").put(name, revocation);
  }

  /** As if the authority were restored from a copy that is older than that name. */
  public static void forget(CertificateAuthority authority, String name) {
    Internals.<Map<?, ?>>read(authority, "ledger", "entries").remove(name);
  }

  private Group group(String name) {
    return engine.dispatcher().groups.find(name);
  }

  private long bytesQueued(String lane) {
    return links().all().stream()
        .mapToLong(link -> Internals.<Long>read(link, "stream", lane, "queuedBytes"))
        .sum();
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <T> T read(Object owner, String... path) {
    Object value = owner;
    try {
      for (String name : path) {
        value = field(value, name).get(value);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a field has gone from " + value.getClass(), e);
    }
    return (T) value;
  }

  private static void write(Object owner, String name, Object value) {
    try {
      field(owner, name).set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a field has gone from " + owner.getClass(), e);
    }
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}

package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.crypto.Identity;
import harrow.crypto.RunKey;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counters;
import harrow.protocol.api.Status;
import harrow.protocol.session.Session;
import harrow.protocol.session.Sessions;
import java.util.Arrays;

/** A device that finishes a handshake with a node, and from then on seals whatever it likes. */
public final class Caller implements Sessions.Host {
  private final Mesh mesh;
  private final Address address;
  private Session session;

  /** It takes the mesh's eavesdropping over until the handshake is done. */
  public Caller(Mesh mesh, Identity identity, byte[] greeting, Host callee) {
    this(mesh, identity, new RunKey(identity, mesh.entropy), greeting, callee);
  }

  public Caller(Mesh mesh, Identity identity, RunKey runKey, byte[] greeting, Host callee) {
    this.mesh = mesh;
    address = Address.v4((int) mesh.entropy.nextLong(), 9);
    Sessions sessions =
        new Sessions(identity, runKey, greeting, mesh.entropy, new Counters(), this);
    mesh.eavesdrop(
        sent -> sessions.receive(mesh.nowUs(), sent.from(), sent.bytes(), sent.bytes().length));
    sessions.dial(mesh.nowUs(), callee.address());
    mesh.await(SECOND, "a handshake", () -> session != null);
    mesh.eavesdrop(_ -> {});
    send(new byte[0]);
    mesh.runFor(10 * MS);
  }

  public void send(byte[] plain) {
    session.send(plain, plain.length);
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    mesh.inject(new Mesh.Datagram(address, to, Arrays.copyOf(datagram, length)));
  }

  @Override
  public void established(long nowUs, Session proved, long roundTripUs) {
    session = proved;
  }

  @Override
  public void received(long nowUs, Session from, byte[] plain, int offset, int length) {}

  @Override
  public void refused(Address peer, Status.Reach why) {}

  @Override
  public boolean revoked(Credential credential) {
    return false;
  }
}

package harrow.cli.node;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.CredentialFiles;
import harrow.crypto.Entropy;
import harrow.node.udp.Addresses;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Protocol;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.BitSet;

/** A granted device on a real link to one node. It asks for a new view, and answers no call. */
final class Heckler implements Links.Listener, Effects, AutoCloseable {
  private final ByteBuffer datagram = ByteBuffer.allocate(Protocol.MAX_DATAGRAM_BYTES);
  private final long startNs = System.nanoTime();
  private final DatagramChannel channel = DatagramChannel.open();
  private final Contact victim;
  private final Station station;
  private final Links links;

  Heckler(Machine.Device device, Machine.Device target) throws Exception {
    Contact own = contactOf(device);
    victim = contactOf(target);
    channel.bind(Addresses.toSocket(own.address())).configureBlocking(false);
    station =
        new Station(CredentialFiles.loadIdentity(device.home), own, Entropy.system(), this, 0);
    links = new Links(station, this);
  }

  private static Contact contactOf(Machine.Device device) {
    return new Contact(device.home.getFileName().toString(), "", Addresses.parse(device.listen));
  }

  /** Asks once, and keeps the link up for a second. */
  void heckle() throws Exception {
    long untilUs = moveToNow() + SECOND;
    new Attach("ops").sendTo(links.to(victim));
    new Report("ops", 0, 0, new BitSet(), new BitSet(), new BitSet(), 1, Need.FROZEN)
        .sendTo(links.to(victim));
    while (moveToNow() < untilUs) {
      while (channel.receive(datagram.clear()) != null) {
        links.receive(victim.address(), datagram.array(), datagram.position());
      }
      if (station.agenda.beginPoll()) {
        links.judge();
        links.flush();
      }
      Thread.sleep(2);
    }
  }

  private long moveToNow() {
    station.agenda.moveTo((System.nanoTime() - startNs) / 1000);
    return station.nowUs();
  }

  @Override
  public void transmit(Address to, byte[] bytes, int length) {
    try {
      channel.send(ByteBuffer.wrap(bytes, 0, length), Addresses.toSocket(to));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] preamble(Link link) {
    return Codec.encode(new Preamble(victim.address(), new byte[0]));
  }

  @Override
  public void onFrame(Link link, Reader bytes) {}

  @Override
  public void onReset(Link link) {}

  @Override
  public void onAnswer(Link link) {}

  @Override
  public void onDistance(Link link) {}

  @Override
  public void emit(Event event) {}

  @Override
  public void remember(Memory memory) {}

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

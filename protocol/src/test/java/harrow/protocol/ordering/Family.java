package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.api.Address;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.link.Link;
import harrow.protocol.network.Endpoint;
import harrow.protocol.network.Network;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import harrow.testing.Draw;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A parent and a child, whose link has had time to come up. */
final class Family {
  private static final Contact CHILD = new Contact("child", "", Address.v4(1, 7400));
  private static final Contact PARENT = new Contact("parent", "", Address.v4(2, 7400));

  private final Entropy entropy = Entropy.seeded(Draw.seed(1));
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);
  final Network network = new Network(1, new Network.Weather(5 * MS, 0, 0, 0));
  final Member parent = new Member(PARENT, CHILD);
  final Member child = new Member(CHILD, PARENT);

  Family() {
    network.run(2 * SECOND);
  }

  /** It writes down what arrives, and in each poll does what a test has it do. */
  final class Member extends Endpoint {
    final List<StreamFrame> heard = new ArrayList<>();
    Consumer<Link> onPoll = _ -> {};

    Member(Contact me, Contact other) {
      super(
          network,
          authority.issue(me.name(), List.of("*"), entropy),
          me,
          other,
          entropy.nextLong());
    }

    View.Context context() {
      return new View.Context(station, links, links::answeredSince, "ops");
    }

    @Override
    protected void poll(Link link) {
      onPoll.accept(link);
      station.agenda.soon();
    }

    @Override
    public void onFrame(Link from, Reader bytes) {
      if (Codec.decode(bytes) instanceof StreamFrame frame) {
        heard.add(frame);
      }
    }

    @Override
    public byte[] preamble(Link to) {
      return Codec.encode(new Preamble(peer.address(), new byte[0]));
    }
  }
}

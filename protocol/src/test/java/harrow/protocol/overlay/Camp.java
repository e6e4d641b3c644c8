package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.MS;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Processors;
import harrow.protocol.api.Send;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LoadFrame;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.link.Link;
import harrow.protocol.membership.Observer;
import harrow.protocol.network.Computer;
import harrow.protocol.network.Network;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Rank;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Contact;
import harrow.testing.Draw;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Real engines in labelled sites, whose tree is read from the frames that they receive. */
final class Camp {
  static final String GROUP = "medics";
  static final String OTHER_GROUP = "drivers";
  private static final long CHAT_GAP_US = 100 * MS;

  /** What the way between two nodes adds to the weather's delay. */
  ToLongBiFunction<Node, Node> distanceUs = (_, _) -> 0;

  final Network network =
      new Network(1, new Network.Weather(10 * MS, 2 * MS, 0, 0)) {
        @Override
        protected long distanceUs(Computer from, Computer to) {
          return distanceUs.applyAsLong(nodeAt(from.address()), nodeAt(to.address()));
        }
      };

  /** By rank, so the root is first and each site's members follow their head. */
  final List<Node> nodes = new ArrayList<>();

  private final Entropy entropy = Entropy.seeded(Draw.seed(1));
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);
  private final Map<Address, Node> byAddress = new HashMap<>();
  private long tokens;

  Camp(int sites, int each) {
    this(sites, each, _ -> UplinkRate.UNKNOWN);
  }

  /** The function gives each site's uplink, by the place that it would have if all were alike. */
  Camp(int sites, int each, IntFunction<UplinkRate> uplinks) {
    this(sites, each, uplinks, site -> "site" + site);
  }

  /** One site on a local network, whose nodes have to find it. */
  static Camp withoutLabels(int nodes) {
    Camp camp = new Camp(1, nodes, _ -> UplinkRate.UNKNOWN, _ -> "");
    camp.network.set(Network.Weather.calm(MS / 2));
    return camp;
  }

  private Camp(int sites, int each, IntFunction<UplinkRate> uplinks, IntFunction<String> labels) {
    List<Contact> contacts = new ArrayList<>();
    for (int i = 0; i < sites * each; i++) {
      contacts.add(
          new Contact("n" + i, labels.apply(i / each), Address.v4(10 << 24 | (i + 1), 7400)));
    }
    contacts.sort(Comparator.comparingLong(contact -> Rank.of(GROUP, contact)));
    for (Contact contact : contacts) {
      List<Address> peers =
          contacts.stream().filter(other -> !other.equals(contact)).map(Contact::address).toList();
      nodes.add(new Node(contact, peers, uplinks.apply(nodes.size() / each)));
    }
  }

  /** All join, with round trips so short that every peer is near. */
  void formOnLocalNetwork() {
    network.set(Network.Weather.calm(MS / 2));
    nodes.forEach(Node::join);
    network.run(10 * Agenda.SECOND);
  }

  /** Runs while every member keeps sending, so that each has something to acknowledge. */
  void chat(long forUs) {
    for (long leftUs = forUs; leftUs > 0; leftUs -= CHAT_GAP_US) {
      nodes.stream().filter(node -> node.views > 0 && node.isUp()).forEach(Node::send);
      network.run(Math.min(leftUs, CHAT_GAP_US));
    }
  }

  void cut(Node one, Node other) {
    network.cut(one.contact.address(), other.contact.address());
    network.cut(other.contact.address(), one.contact.address());
  }

  private Node nodeAt(Address address) {
    return byAddress.get(address);
  }

  private Node named(String name) {
    return nodes.stream().filter(node -> node.contact.name().equals(name)).findAny().orElseThrow();
  }

  final class Node extends harrow.protocol.network.Node implements Observer {
    final Contact contact;

    /** Those who have had a report from it and no detach since. A backup gets reports too. */
    private final LinkedHashSet<Node> reportedTo = new LinkedHashSet<>();

    /** The one of those that last had a report. */
    @Nullable Node parent;

    /** Whom it has asked to be its parent, in order. */
    final List<Node> asked = new ArrayList<>();

    /** Whether a parent has asked it to look for a member. */
    boolean helped;

    /** How many frames about load it has received. */
    int loadFrames;

    private final List<LongConsumer> unread = new ArrayList<>();
    private long awayUs;
    private long backUs;

    int views;
    int viewSize;
    boolean foundGroupFull;
    boolean clientReads = true;

    /** What it reads of its machine. */
    Processors processors = Processors.UNKNOWN;

    private Node(Contact contact, List<Address> peers, UplinkRate uplink) {
      super(Camp.this.network, "", contact.address());
      this.contact = contact;
      byAddress.put(contact.address(), this);
      Engine.Settings settings =
          new Engine.Settings(
              authority.issue(contact.name(), List.of(GROUP, OTHER_GROUP), entropy),
              contact.address(),
              contact.site(),
              peers,
              List.of(),
              0,
              uplink);
      boot(settings, Entropy.seeded(entropy.nextLong()));
    }

    @Override
    public Processors processors() {
      return processors;
    }

    void join() {
      engine().join(network.nowUs(), GROUP);
    }

    /** For that long, its loop tells it that it works 95% of the time. */
    void overload(long forUs) {
      work(95, forUs);
    }

    /** For that long, its cycles seem to have no end. */
    void starve(long forUs) {
      for (long afterUs = 0; afterUs < forUs; afterUs += MS) {
        network.at(network.nowUs() + afterUs, internals().station().agenda::onOverrun);
      }
    }

    /** From now on it gets its processor only so often, and its datagrams wait until then. */
    void crawl(long everyUs) {
      awayUs = everyUs;
    }

    @Override
    public void receive(long nowUs, Address from, byte[] datagram) {
      if (awayUs == 0) {
        super.receive(nowUs, from, datagram);
      } else {
        unread.add(atUs -> super.receive(atUs, from, datagram));
      }
    }

    @Override
    public long advance(long nowUs) {
      if (awayUs == 0) {
        return super.advance(nowUs);
      }
      if (nowUs >= backUs) {
        backUs = nowUs + awayUs;
        engine().heldUp(nowUs, awayUs);
        unread.forEach(input -> input.accept(nowUs));
        unread.clear();
        super.advance(nowUs);
      }
      return backUs;
    }

    void work(long percent, long forUs) {
      for (long afterUs = 0; afterUs < forUs; afterUs += 10 * MS) {
        network.at(
            network.nowUs() + afterUs, () -> engine().heldUp(network.nowUs(), 100 * percent));
      }
    }

    List<Node> children() {
      return nodes.stream().filter(node -> node.isUp() && node.parent == this).toList();
    }

    @Override
    public void groupFull(String group) {
      foundGroupFull = true;
    }

    @Override
    public boolean hasRoom(String group) {
      return clientReads;
    }

    private void send() {
      Payload payload = new Payload(new byte[8], false);
      engine().send(network.nowUs(), GROUP, new Send(++tokens, 1, payload, 0, 0));
    }

    @Override
    public void onFrame(View view, Link from, Frame.ForGroup frame) {
      if (!frame.group().equals(GROUP)) {
        return;
      }
      Node child = named(from.name());
      loadFrames += frame instanceof LoadFrame ? 1 : 0;
      helped |= frame instanceof TreeFrame.Seek;
      if (frame instanceof TreeFrame.Attach) {
        child.asked.add(this);
      } else if (frame instanceof TreeFrame.Report) {
        child.reportedTo.addLast(this);
        child.parent = this;
      } else if (frame instanceof TreeFrame.Detach) {
        child.reportedTo.remove(this);
        child.parent = child.reportedTo.isEmpty() ? null : child.reportedTo.getLast();
      }
    }

    @Override
    public void emit(Event event) {
      super.emit(event);
      if (event instanceof Event.View view) {
        views++;
        viewSize = view.members().size();
      }
    }

    @Override
    public String toString() {
      return "rank " + nodes.indexOf(this);
    }
  }
}

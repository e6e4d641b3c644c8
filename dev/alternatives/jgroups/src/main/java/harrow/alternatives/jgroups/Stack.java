package harrow.alternatives.jgroups;

import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.spec.SecretKeySpec;
import org.jgroups.JChannel;
import org.jgroups.protocols.ASYM_ENCRYPT;
import org.jgroups.protocols.BaseBundler;
import org.jgroups.protocols.DH_KEY_EXCHANGE;
import org.jgroups.protocols.Encrypt;
import org.jgroups.protocols.FD_ALL3;
import org.jgroups.protocols.FRAG2;
import org.jgroups.protocols.MERGE3;
import org.jgroups.protocols.SEQUENCER;
import org.jgroups.protocols.SYM_ENCRYPT;
import org.jgroups.protocols.TCPPING;
import org.jgroups.protocols.TP;
import org.jgroups.protocols.UNICAST3;
import org.jgroups.protocols.VERIFY_SUSPECT2;
import org.jgroups.protocols.pbcast.GMS;
import org.jgroups.protocols.pbcast.NAKACK2;
import org.jgroups.protocols.pbcast.STABLE;
import org.jgroups.stack.Protocol;
import org.jgroups.util.Util;

/** Makes one node's channels: reliable, totally ordered and encrypted, one for each group. */
final class Stack {
  private static final short LOWER_FRAG_ID = 1234;

  private final SharedPort port;
  private final Directory directory;
  private final Tuning tuning;
  private final int node;

  /** Made once, before any client is accepted, so that no join waits for RSA primes. */
  private final KeyPair keyPair;

  Stack(SharedPort port, Directory directory, Tuning tuning, int node)
      throws GeneralSecurityException {
    this.port = port;
    this.directory = directory;
    this.tuning = tuning;
    this.node = node;
    KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(2048);
    keyPair = generator.generateKeyPair();
  }

  JChannel channel(String group) throws Exception {
    List<Protocol> upwards = new ArrayList<>();
    upwards.add(transport(group));
    upwards.add(new TCPPING().setInitialHosts(directory.roster(group)).setPortRange(0));
    // A merge waits a tenth of check_interval for answers: under a round trip, it never happens.
    upwards.add(
        new MERGE3()
            .setCheckInterval(tuning.get("MERGE3.check_interval"))
            .setMinInterval(tuning.get("MERGE3.min_interval"))
            .setMaxInterval(tuning.get("MERGE3.max_interval")));
    upwards.add(detector());
    upwards.add(new VERIFY_SUSPECT2().setTimeout(tuning.get("VERIFY_SUSPECT2.timeout")));
    // A view may carry two RSA blocks for each member, added below the other FRAG2.
    upwards.add(new FRAG2().setFragSize(tuning.get("FRAG2.frag_size")).setId(LOWER_FRAG_ID));
    upwards.addAll(encryption());
    upwards.add(
        new NAKACK2()
            .useMcastXmit(false)
            .setXmitInterval(tuning.get("xmit_interval"))
            .setXmitTableNumRows(10)
            .setXmitTableMsgsPerRow(256));
    upwards.add(
        new UNICAST3()
            .setXmitInterval(tuning.get("xmit_interval"))
            .setConnCloseTimeout(300)
            .setXmitTableNumRows(10)
            .setXmitTableMsgsPerRow(256));
    upwards.add(new STABLE().setDesiredAverageGossip(tuning.get("STABLE.desired_avg_gossip")));
    upwards.add(new FRAG2().setFragSize(50_000));
    upwards.add(
        new GMS()
            .printLocalAddress(false)
            .setJoinTimeout(tuning.get("GMS.join_timeout"))
            .setLeaveTimeout(tuning.get("GMS.join_timeout"))
            .setMergeTimeout(tuning.get("GMS.merge_timeout"))
            .setViewAckCollectionTimeout(tuning.get("GMS.view_ack_collection_timeout")));
    // By default the first ten sends to a new coordinator each wait for a round trip.
    upwards.add(new SEQUENCER().setThreshold(1));
    JChannel channel = new JChannel(upwards);
    BaseBundler bundler = (BaseBundler) channel.stack().getTransport().getBundler();
    bundler.setMaxSize(tuning.get("bundler.max_size"));
    return channel.name(directory.name(node)).addAddressGenerator(() -> Directory.incarnate(node));
  }

  private TP transport(String group) {
    TP transport = port.transport(group);
    transport.useVirtualThreads(true);
    transport.setBundlerType("transfer-queue");
    transport.getThreadPool().setMaxThreads(1000);
    return transport;
  }

  private Protocol detector() {
    return new FD_ALL3()
        .setTimeout(tuning.get("FD_ALL3.timeout"))
        .setInterval(tuning.get("FD_ALL3.interval"));
  }

  private List<Protocol> encryption() {
    return switch (tuning.keying()) {
      case RSA -> List.of(cipher(keyServer()));
      case DH ->
          List.of(
              new DH_KEY_EXCHANGE().setValue("timeout", tuning.get("xmit_interval")),
              cipher(keyServer().setUseExternalKeyExchange(true)));
      case FIXED -> {
        SYM_ENCRYPT fixed = new SYM_ENCRYPT();
        fixed.setSecretKey(new SecretKeySpec(new byte[16], "AES"));
        yield List.of(cipher(fixed));
      }
    };
  }

  private ASYM_ENCRYPT keyServer() {
    ASYM_ENCRYPT server = new ASYM_ENCRYPT().setChangeKeyOnLeave(true);
    Util.setField(Util.getField(ASYM_ENCRYPT.class, "key_pair"), server, keyPair);
    return server;
  }

  private static Protocol cipher(Encrypt<?> encryption) {
    encryption.symAlgorithm("AES/CBC/PKCS5Padding");
    encryption.symIvLength(16);
    return encryption;
  }
}

package harrow.node.state;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harrow.node.udp.Addresses;
import harrow.protocol.api.Address;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Whereabouts;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One fact to a line, so that damage costs only the lines that it touches. */
public final class MemoryFormat {
  private static final String PEER = "peer ";
  private static final String NAME = "name ";
  private static final String MEMBER = "member ";
  private static final String REVOCATION = "revocation ";

  /** Version 1 of this line gives bytes a second. */
  private static final String UPLINK = "uplink 1 ";

  private MemoryFormat() {}

  public static byte[] encode(Memory memory) {
    StringBuilder text = new StringBuilder();
    for (byte[] revocation : memory.revocations()) {
      text.append(REVOCATION).append(Base64.getEncoder().encodeToString(revocation)).append('\n');
    }
    for (Address peer : memory.peers()) {
      text.append(PEER).append(peer).append('\n');
      if (memory.names().get(peer) instanceof String name) {
        text.append(NAME).append(peer).append(' ').append(name).append('\n');
      }
    }
    if (memory.uplinkRate() > 0) {
      text.append(UPLINK).append(Math.min(memory.uplinkRate(), Integer.MAX_VALUE)).append('\n');
    }
    for (Whereabouts member : memory.members()) {
      text.append(MEMBER).append(member.name()).append(' ').append(member.address());
      text.append(member.local() == null ? "" : " " + member.local()).append('\n');
    }
    return text.toString().getBytes(US_ASCII);
  }

  /** Takes any bytes at all. */
  public static Memory decode(byte[] bytes, Consumer<String> warn) {
    List<Address> peers = new ArrayList<>();
    List<byte[]> revocations = new ArrayList<>();
    Map<Address, String> names = new HashMap<>();
    List<Whereabouts> members = new ArrayList<>();
    int uplinkRate = 0;
    int damaged = 0;
    for (String line : (Iterable<String>) new String(bytes, US_ASCII).lines()::iterator) {
      try {
        if (line.startsWith(PEER)) {
          peers.add(Addresses.parse(line.substring(PEER.length())));
        } else if (line.startsWith(NAME)
            && line.split(" ", -1) instanceof String[] words
            && words.length == 3) {
          names.put(Addresses.parse(words[1]), words[2]);
        } else if (line.startsWith(MEMBER)
            && line.split(" ", -1) instanceof String[] words
            && (words.length == 3 || words.length == 4)) {
          Address local = words.length == 4 ? Addresses.parse(words[3]) : null;
          members.add(new Whereabouts.Saved(words[1], Addresses.parse(words[2]), local));
        } else if (line.startsWith(REVOCATION)) {
          revocations.add(Base64.getDecoder().decode(line.substring(REVOCATION.length())));
        } else if (line.startsWith(UPLINK)) {
          uplinkRate = Math.max(0, Integer.parseInt(line.substring(UPLINK.length())));
        } else {
          damaged++;
        }
      } catch (IllegalArgumentException _) {
        damaged++;
      }
    }
    if (damaged > 0) {
      warn.accept("ignored " + damaged + " damaged lines in the state directory");
    }
    return new Memory(List.copyOf(peers), List.copyOf(revocations), names)
        .withUplinkRate(uplinkRate)
        .withMembers(List.copyOf(members));
  }
}

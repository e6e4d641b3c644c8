package harrow.protocol.api;

import java.util.List;
import java.util.Map;

/**
 * All that a node carries across a restart: never a key, a message or an incarnation.
 *
 * @param revocations signed statements, checked again whenever they are loaded
 * @param names who was last at some of those addresses, for the status alone
 * @param tables the records of each group's register, and the credentials that have been learned.
 *     The disk may hand back records that have since been replaced, ahead of what replaced them.
 * @param uplinkRate the bytes a second that the site's uplink was measured to carry, or 0
 * @param members where views last listed each device, the latest first (D13)
 */
public record Memory(
    List<Address> peers,
    List<byte[]> revocations,
    Map<Address, String> names,
    Map<String, List<byte[]>> tables,
    long uplinkRate,
    List<Whereabouts> members) {
  public static final Memory EMPTY = new Memory(List.of(), List.of());

  public Memory(List<Address> peers, List<byte[]> revocations) {
    this(peers, revocations, Map.of());
  }

  public Memory(List<Address> peers, List<byte[]> revocations, Map<Address, String> names) {
    this(peers, revocations, names, Map.of(), 0, List.of());
  }

  public Memory withPeers(List<Address> others) {
    return new Memory(others, revocations, names, tables, uplinkRate, members);
  }

  public Memory withTables(Map<String, List<byte[]>> others) {
    return new Memory(peers, revocations, names, others, uplinkRate, members);
  }

  public Memory withUplinkRate(long other) {
    return new Memory(peers, revocations, names, tables, other, members);
  }

  public Memory withMembers(List<Whereabouts> others) {
    return new Memory(peers, revocations, names, tables, uplinkRate, others);
  }
}

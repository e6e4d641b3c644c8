package harrow.protocol.register;

import harrow.crypto.Credential;
import harrow.protocol.api.Address;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.session.ClearDial;
import harrow.protocol.station.CredentialName;
import harrow.protocol.station.Station;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Peers that speak another version of the wire. They can be in no view of this node's, and may
 * never have registered, so while there are any a list of the missing may be short (G14).
 */
final class OtherVersions {
  private final Station station;
  private final Links links;

  /** Those whose dials showed a credential, until they are met. The authority bounds them. */
  private final Map<String, Credential> devices = new LinkedHashMap<>();

  /** What the dials from the addresses that are refused now have shown, if they were checked. */
  private final Map<Address, Optional<Credential>> checked = new HashMap<>();

  private boolean hasUnnamed;
  private long version;

  OtherVersions(Station station, Links links) {
    this.station = station;
    this.links = links;
  }

  /** The disk only adds records, so it also hands back those that have since been met. */
  void restore(byte[] record) {
    version++;
    station
        .identity
        .authority()
        .check(record)
        .filter(device -> station.credentials.find(CredentialName.of(device)) == null)
        .ifPresent(device -> devices.put(device.name(), device));
  }

  /** Anybody can send such a dial, so each poll checks one signature at most. */
  void poll() {
    Map<Address, ClearDial> refused = links.ofOtherVersions();
    checked.keySet().retainAll(refused.keySet());
    refused.entrySet().stream()
        .filter(each -> !each.getValue().isEmpty() && !checked.containsKey(each.getKey()))
        .findFirst()
        .ifPresent(each -> check(each.getKey(), each.getValue()));
    hasUnnamed = checked.values().stream().filter(Optional::isPresent).count() < refused.size();
    if (devices.values().removeIf(this::isAccountedFor)) {
      version++;
    }
  }

  private void check(Address from, ClearDial dial) {
    Optional<Credential> shown = dial.credential(station.identity.authority());
    checked.put(from, shown);
    if (shown.isPresent()
        && !isAccountedFor(shown.get())
        && devices.putIfAbsent(shown.get().name(), shown.get()) == null) {
      version++;
    }
  }

  private boolean isAccountedFor(Credential device) {
    return station.revocations.covers(device.name(), device.generation())
        || (links.find(device.name()) instanceof Link link && link.credential() != null);
  }

  /** Those that are granted its group, and of which that register says nothing. */
  Stream<Credential> unknownTo(Register register) {
    return devices.values().stream()
        .filter(device -> device.grants(register.group) && !register.knows(device.name()));
  }

  boolean mayBelongTo(Register register) {
    return hasUnnamed || (!devices.isEmpty() && unknownTo(register).findAny().isPresent());
  }

  List<byte[]> records() {
    return devices.values().stream().map(Credential::encode).toList();
  }

  /** Grows whenever the devices change. */
  long version() {
    return version;
  }
}

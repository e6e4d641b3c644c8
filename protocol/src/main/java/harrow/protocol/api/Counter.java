package harrow.protocol.api;

/** The one catalogue of what a node counts. */
public enum Counter {
  PACKETS_SENT("Datagrams sent."),
  PACKETS_RECEIVED("Datagrams received."),
  BYTES_SENT("Bytes of UDP payload sent."),
  BYTES_SENT_BY_RELAY("The part of those bytes that was sent to a relay, for another device."),
  ROUTE_CHANGES("Times that a link has moved to another address, or to or from a relay."),
  PACKETS_FORWARDED("Datagrams that this relay has passed on."),
  PACKETS_NOT_FORWARDED(
      "Datagrams that this relay dropped: the sender was over its rate, or the receiver unknown."),
  PACKETS_MALFORMED("Datagrams dropped because they could not be parsed."),
  PACKETS_FORGED("Datagrams dropped because they failed authentication."),
  PACKETS_STRAY("Datagrams dropped because their address has no such session, as after a restart."),
  PACKETS_REPLAYED("Datagrams dropped because they had been seen before."),
  HANDSHAKES("Link handshakes completed."),
  HANDSHAKES_REFUSED("Handshakes refused for their credential."),
  HANDSHAKES_SHED("Handshakes dropped or sent for a cookie because too many arrived."),
  RETRANSMISSIONS("Link segments sent again."),
  LINKS_DOWN("Verdicts that a link in use is down."),
  FRAMES_REJECTED("Authenticated frames dropped as malformed, unauthorised or false."),
  UNKNOWN_SKIPPED(
      "Authenticated frames, fields and chunks skipped because this build does not know them."),
  VIEWS("Views installed."),
  VIEWS_PREPARED(
      "Views installed whose keys were made while their lost members were only suspect."),
  VIEWS_STALLED(
      "Views that this node ended because their messages stood still for no known reason."),
  CHILDREN_REDIRECTED(
      "Times that this node chose another parent, because the load on its site's machines changed."),
  JOINS_UNFINISHED("Times that a device began to join a group here and was not seen to get in."),
  REKEY_DH("X25519 operations for group keys, abandoned attempts included."),
  REKEY_SIGNATURE_CHECKS("Signatures checked for group keys."),
  REKEY_PACKETS("Datagrams sent that carried part of a view change."),
  PAIR_KEYS("X25519 operations for the keys of receipts, one for each device met in a view."),
  RECEIPTS_EARLY("Sums of receipts that confirmed sends by a shortcut, ahead of the root's."),
  RECEIPTS_FALSE("Sums of receipts for this node's sends that failed their check."),
  FORGERIES("Messages or histories that a member has disowned."),
  MESSAGES_SENT("Messages sent."),
  MESSAGES_DELIVERED("Messages delivered.");

  private final String help;

  Counter(String help) {
    this.help = help;
  }

  public String help() {
    return help;
  }
}

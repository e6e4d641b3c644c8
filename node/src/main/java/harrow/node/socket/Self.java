package harrow.node.socket;

import harrow.protocol.api.Address;
import java.util.List;

/** What a node tells its clients about itself. The authority is a fingerprint. */
public record Self(String name, Address listen, String authority, List<String> grants) {}

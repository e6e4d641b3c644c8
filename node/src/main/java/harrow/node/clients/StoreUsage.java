package harrow.node.clients;

/**
 * What a node's disk holds of one group.
 *
 * @param soleHolder whether some kept message of this node's own may be on no other disk
 * @param failure why the disk takes nothing, or empty
 * @param keepChatS how long the operator wants what people type to be kept, or 0
 */
public record StoreUsage(
    String group,
    long keptMessages,
    long keptBytes,
    long valueBytes,
    boolean soleHolder,
    String failure,
    long keepChatS) {}

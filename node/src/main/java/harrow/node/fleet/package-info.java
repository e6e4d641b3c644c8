/**
 * What a node does for `harrow fleet` and `harrow assign`. It is a client of its own node, and says
 * everything in values of its site's fleet group, so the protocol knows nothing of it.
 */
package harrow.node.fleet;

/**
 * What the client API means, without any I/O: many local clients share a node's one membership of
 * each group. The real node and the simulator both drive {@link harrow.node.clients.Switchboard}.
 */
package harrow.node.clients;

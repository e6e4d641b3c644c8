/** The node's one UDP socket. */
package harrow.node.udp;

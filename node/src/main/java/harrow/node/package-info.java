/** The node as a process: one thread that joins the protocol to its sockets, clock and disk. */
package harrow.node;

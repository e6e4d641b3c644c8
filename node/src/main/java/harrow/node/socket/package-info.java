/** The client socket: JSON lines over a Unix stream, in bounded buffers. */
package harrow.node.socket;

/**
 * Talks to the Harrow node on this machine. Start at {@link harrow.client.Client}.
 *
 * <p>The library speaks the node's public socket protocol and shares no code with the node.
 */
package harrow.client;

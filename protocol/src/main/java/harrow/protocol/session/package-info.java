/**
 * Authenticated, encrypted, unreliable datagrams between enrolled devices. Comments cite the rules
 * S1, S2, … of docs/links.md.
 */
package harrow.protocol.session;

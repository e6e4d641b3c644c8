/**
 * Congestion control: one budget for all that a node sends through its site's uplink, and a window
 * for each link in case the bottleneck is at the far end.
 */
package harrow.protocol.congestion;

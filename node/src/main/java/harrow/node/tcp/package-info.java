/** Datagrams over TCP, between a relay and the devices whose networks block UDP. */
package harrow.node.tcp;

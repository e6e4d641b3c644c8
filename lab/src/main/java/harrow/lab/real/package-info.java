/** Nodes as real processes on this machine: what the netns and hosts ways of running share. */
package harrow.lab.real;

/** Who can reach whom, and under what conditions, for every way of running. */
package harrow.lab.network;

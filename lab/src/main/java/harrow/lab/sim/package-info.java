/** The real protocol and cryptography on simulated time. */
package harrow.lab.sim;

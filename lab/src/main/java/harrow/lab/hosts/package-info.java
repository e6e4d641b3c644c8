/** Runs a scenario across many machines, which share measurements and the checking. */
package harrow.lab.hosts;

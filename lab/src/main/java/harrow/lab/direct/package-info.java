/** Plays a plan on a stage: faults, open-loop traffic, and the application on each node. */
package harrow.lab.direct;

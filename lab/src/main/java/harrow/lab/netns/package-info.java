/** Runs every node of a scenario as a real process, in one network namespace of this machine. */
package harrow.lab.netns;

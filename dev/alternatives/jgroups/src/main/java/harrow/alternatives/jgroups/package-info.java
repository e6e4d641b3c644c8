/** JGroups behind as much of the client API as the lab uses. See docs/jgroups.md. */
package harrow.alternatives.jgroups;

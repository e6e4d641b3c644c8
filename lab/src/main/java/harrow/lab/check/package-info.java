/** Judges the records against every promise. It shares no code with the protocol. */
package harrow.lab.check;

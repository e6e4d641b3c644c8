/** Random scenarios, and the shrinking of those that fail. */
package harrow.lab.hunt;

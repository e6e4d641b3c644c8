/** The verbs of the lab, which run scenarios and check every promise. */
package harrow.cli.lab;

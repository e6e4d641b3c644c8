/** The verbs of a coordinator's desk, {@code fleet} and {@code assign}. */
package harrow.cli.fleet;

/** The verbs of {@code harrow ca}: enrolling devices, and revoking them. */
package harrow.cli.ca;

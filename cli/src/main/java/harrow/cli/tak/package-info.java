/** The verb {@code tak}. */
package harrow.cli.tak;

/** {@code harrow archive}: a lasting record of what one node saw of a group, and its export. */
package harrow.cli.archive;

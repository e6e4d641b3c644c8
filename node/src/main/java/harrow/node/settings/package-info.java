/** A node's settings, from flags, a TOML file and defaults. */
package harrow.node.settings;

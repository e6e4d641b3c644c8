/** A server for TAK clients, whose map is shared through a group. docs/tak.md has the rules. */
package harrow.tak;

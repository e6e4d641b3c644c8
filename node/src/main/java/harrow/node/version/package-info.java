/** Which build this is. */
package harrow.node.version;

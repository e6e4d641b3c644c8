/** The state directory. Nothing in it is needed, and nothing in it is trusted. */
package harrow.node.state;

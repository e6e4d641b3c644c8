/** What a node practises in memory after it starts, so that its first real fault is not slow. */
package harrow.node.drill;

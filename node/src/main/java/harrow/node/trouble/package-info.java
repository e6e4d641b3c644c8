/** What is wrong on this machine, and does not stop the node. */
package harrow.node.trouble;

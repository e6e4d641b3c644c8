/** The verbs that tell who can hear this node, and why not: status and netcheck. */
package harrow.cli.inspect;

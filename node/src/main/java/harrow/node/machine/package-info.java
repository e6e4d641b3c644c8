/** Measures the processors that this node may run on, from what Linux shows any process. */
package harrow.node.machine;

/** The Prometheus endpoint. None of it is loaded unless it is asked for. */
package harrow.node.metrics;

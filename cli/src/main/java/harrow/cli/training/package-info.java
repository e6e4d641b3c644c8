/** The build's training run, from which the JVM makes the cache that lets a node start warm. */
package harrow.cli.training;

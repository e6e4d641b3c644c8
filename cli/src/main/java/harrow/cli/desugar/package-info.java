/** A step of the build that makes the image's bytecode cheaper for the JVM's quick compiler. */
package harrow.cli.desugar;

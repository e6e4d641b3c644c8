/** What is measured of the path to one peer. Nothing here decides anything. */
package harrow.protocol.path;

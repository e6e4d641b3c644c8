/**
 * The tree of links that carries a group's messages and roll calls, and how it is mended. A bad
 * tree costs time, and never a wrong answer.
 */
package harrow.protocol.overlay;

/** Failure detection. A wrong verdict costs a view change, and never a wrong answer. */
package harrow.protocol.liveness;

/** The signed forms of kept messages. {@code harrow.protocol.store} holds and exchanges them. */
package harrow.protocol.kept;

/** The signed forms of kept messages. {@code harrow.store} holds and exchanges them. */
package harrow.store.kept;

/**
 * Signed records, which of them wins, and how members exchange them. {@link
 * harrow.protocol.store.BulkLinks} runs in the engine. All else runs wherever the node keeps its
 * {@link harrow.protocol.store.Storage}, and the two sides share only bytes.
 */
package harrow.protocol.store;

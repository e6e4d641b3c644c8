/**
 * Signed records, which of them wins, and how members exchange them. It runs wherever the node
 * keeps its {@link harrow.store.Storage}, and shares only bytes with the engine's part, {@link
 * harrow.protocol.bulk}.
 */
package harrow.store;

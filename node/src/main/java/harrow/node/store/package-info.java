/** The store's disk and thread: an encrypted SQLite database, which is opened only when needed. */
package harrow.node.store;

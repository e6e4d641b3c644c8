/**
 * Proves to a sender, from end to end, who has delivered its messages. The receipts are aggregate
 * MACs, after Katz and Lindell. The rules are those of docs/protocol/receipts.md.
 */
package harrow.protocol.stability;

/** What keeps idle links quiet where each byte is paid for (M1 to M4). */
package harrow.protocol.metered;

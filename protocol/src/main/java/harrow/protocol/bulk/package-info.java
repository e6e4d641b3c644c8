/** Carries the store's exchange between neighbours, in pieces, with what room the groups leave. */
package harrow.protocol.bulk;

/** What the servers beside a node share: a TCP port, TLS, and certificates of their own. */
package harrow.serving;

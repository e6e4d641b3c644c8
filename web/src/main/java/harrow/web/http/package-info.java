/** A small HTTP server on Netty, which knows nothing of groups. */
package harrow.web.http;

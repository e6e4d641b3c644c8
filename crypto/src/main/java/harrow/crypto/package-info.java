/**
 * Secrets, the one cipher suite (X25519, Ed25519, AES-256-GCM, SHA-256), the link handshake, and
 * enrolment. Separate instances may be used from separate threads.
 */
package harrow.crypto;

# The client library takes a listener

The first sketch had `take()` on a bounded queue of events. Events and outcomes share one socket, so a
program that only sends would fill that queue with its own messages, stop the reader, and wait for ever
for an outcome. With a listener such a program passes one that does nothing, and a slow listener is
back-pressure with no second buffer.

The same danger returns when a listener sends: it could wait for room in the window that only its own
thread can make, or block writing to a node that is waiting to be read. So a send from the listener is
refused rather than blocked, and writes have a thread of their own.

A resend's mark travels in the payload, since the socket has no header for applications. It is text, so
that a receiver that knows nothing of it still shows a readable message.

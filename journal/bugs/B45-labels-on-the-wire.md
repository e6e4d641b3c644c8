# B45: a peer's label wrote on the operator's terminal

**How it showed.** Escape sequences in a device's site label came out of `harrow status`. Names in a roster could bring them too.

**Cause.** The wire took any UTF-8, and only a node's own label was checked.

**Fix.** All text on the wire must be printable ASCII, and a node's name must be one that an authority could issue. A peer with
another label is refused. No honest node sent such text, so it costs nothing. [The commands escape what they print](B45-commands-escape.md) as well.

**Test.** `EscapesTest` and `WireTest`. On real processes the device no longer appears in `status`.

**Found by.** Review.

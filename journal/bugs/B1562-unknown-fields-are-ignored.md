# B1562: the socket ignored the fields that it did not know

**How it showed.** A send with `"to":"ben"` went to everybody, and one with `min_member` went out at once.

**Options.** Refusing only names that no request has would have let `expiry_s` on a send and `keep_s` on a put through, which are likelier mistakes than a typing error. Noting which fields the parser had read would need no table, but `hello` needs the table anyway.

**Fix.** `Op` lists each request's fields, and any other is refused by name. So are `key` and `upload` without `keep_s`, which made a plain send. A field of another request that is `null` passes, because clients that write one structure for all requests send those.

**Test.** `RequestParserTest` and `SocketIT`.

# B443: a good cursor began again at the start

- **Found by** the `library` and `store` testers, each, a model.
- **How it showed.** After 64 restarts a cursor repeated everything. After one flipped bit in the note of arrivals, the first page came again without end.
- **Cause.** `Arrivals` forgot old epochs, and had none at all once its note was lost.
- **Fix.** An old epoch moves to a note of its own, which costs a row for each run. A lost note begins a new epoch at once.
- **Test.** `CursorsTest`.

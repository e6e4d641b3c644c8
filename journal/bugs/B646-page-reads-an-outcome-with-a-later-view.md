# B646: the page read an outcome with a later list of the missing

- **Found by** a model, reading the code.
- **How it showed.** A device that had left since was not named as missing, and one that had joined since was.
- **Cause.** `Sending.settle` used the status that followed the outcome, whatever its view.
- **Fix.** `Sending` keeps who was missing from each recent view. A correction of that view can add names to a fate, and never takes one away.
- **Test.** `WordsIT.anOutcomeIsReadWithWhoWasMissingFromItsOwnView`.

"""Judges a record. It knows the documents and the record, and nothing else of Harrow."""

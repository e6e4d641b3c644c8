# Hunting the store

[The core's hunt](hunt.md) draws no kept message, no value and no failing disk. In that layer a few hours of testing by models found dozens of bugs, each with a script of its own that takes minutes.
So the store got a hunt too: [testing.md](../docs/testing.md#the-stores-hunt) says how to run it.

package harrow.store;

import harrow.protocol.api.Priority;

/** What is published when a claim ends unreleased. It is a plain message if its key is empty. */
public record Will(Draft draft, Priority priority) {}

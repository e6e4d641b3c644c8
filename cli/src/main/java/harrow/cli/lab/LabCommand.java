package harrow.cli.lab;

import picocli.CommandLine.Command;

/** {@code harrow lab}. */
@Command(
    name = "lab",
    description = "Run scenarios, and check every promise.",
    subcommands = {RunCommand.class, HuntCommand.class})
public final class LabCommand {}

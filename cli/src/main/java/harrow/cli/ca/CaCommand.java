package harrow.cli.ca;

import picocli.CommandLine.Command;

/** {@code harrow ca}. */
@Command(
    name = "ca",
    header = "Enrol devices and revoke them.",
    description = {
      "The authority vouches for names and for the groups that each may join. It never",
      "sees a group's key and needs no network: keep its directory somewhere safe."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow ca init ca",
      "  harrow ca issue ca --groups 'ops-*' --groups medics --out keys ana ben",
      "  harrow ca apply ca roster.csv --out keys",
      "  harrow ca show keys/ana",
      "  harrow ca revoke ca ben && harrow ca announce ben.revocation"
    },
    subcommands = {
      InitCommand.class,
      IssueCommand.class,
      ApplyCommand.class,
      InstallCommand.class,
      RequestCommand.class,
      SignCommand.class,
      GrantCommand.class,
      RevokeCommand.class,
      AnnounceCommand.class,
      AppointCommand.class,
      PassphraseCommand.class,
      ShowCommand.class
    })
public final class CaCommand {}

package quarry.meta.ledgerview.cli;

import picocli.CommandLine.Command;

/** Groups Ledgerview's commands. */
@Command(
    name = "ledgerview",
    description = "Keep and check SQL tables that equal the log.",
    mixinStandardHelpOptions = true,
    subcommands = {
      RunCommand.class,
      StatusCommand.class,
      UsageCommand.class,
      ExportCommand.class,
      VerifyCommand.class,
      RebuildCommand.class
    })
public final class LedgerviewCommand {}

package quarry.meta.cli;

import picocli.CommandLine.Command;

/** Groups Ledgerview's commands. */
@Command(
    name = "ledgerview",
    description = "Keep and check SQL tables that equal the log.",
    subcommands = {
      LedgerviewRunCommand.class,
      LedgerviewStatusCommand.class,
      LedgerviewUsageCommand.class,
      LedgerviewBillCommand.class,
      LedgerviewExportCommand.class,
      LedgerviewVerifyCommand.class,
      LedgerviewRepairCommand.class,
      LedgerviewConfirmCommand.class,
      LedgerviewRebuildCommand.class,
      LedgerviewAdoptCommand.class
    })
public final class LedgerviewCommand {}

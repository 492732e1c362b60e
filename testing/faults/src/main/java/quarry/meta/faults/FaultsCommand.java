package quarry.meta.faults;

import picocli.CommandLine.Command;

/** Groups the subcommands. */
@Command(
    name = "faults",
    description = "Test the promises on real processes: record what clients see, and check it.",
    subcommands = {RunCommand.class, WatchCommand.class, CheckCommand.class})
public final class FaultsCommand {}

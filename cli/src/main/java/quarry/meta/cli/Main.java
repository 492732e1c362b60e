package quarry.meta.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.Security;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import quarry.meta.bench.BenchCommand;
import quarry.meta.bench.DemoCommand;
import quarry.meta.bench.TrainCommand;
import quarry.meta.faults.FaultsCommand;
import quarry.meta.files.LocalPaths;
import quarry.meta.launcher.UpCommand;
import quarry.meta.protocol.Release;
import quarry.meta.remote.Location;

/** Runs one subcommand. */
@Command(
    name = "quarry-meta",
    description = "The replicated metadata service for the Quarry object store.",
    version = "quarry-meta " + Release.CURRENT,
    mixinStandardHelpOptions = true,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT)
public final class Main {
  private Main() {}

  /** The subcommands, in the order of the help. */
  private static Map<String, Class<?>> commands() {
    Map<String, Class<?>> commands = new LinkedHashMap<>();
    // Running a cluster
    commands.put("demo", DemoCommand.class);
    commands.put("up", UpCommand.class);
    commands.put("train", TrainCommand.class);
    commands.put("init", InitCommand.class);
    commands.put("node", NodeCommand.class);
    commands.put("listener", ListenerCommand.class);
    commands.put("bootstrap", BootstrapCommand.class);
    commands.put("seeds", SeedsCommand.class);
    commands.put("example-store", ExampleStoreCommand.class);
    commands.put("bench", BenchCommand.class);
    commands.put("faults", FaultsCommand.class);

    // Buckets and objects
    commands.put("mb", MakeBucketCommand.class);
    commands.put("rb", RemoveBucketCommand.class);
    commands.put("stat-bucket", StatBucketCommand.class);
    commands.put("update-bucket", UpdateBucketCommand.class);
    commands.put("put", PutCommand.class);
    commands.put("stat", StatCommand.class);
    commands.put("ls", ListCommand.class);
    commands.put("du", DiskUsageCommand.class);
    commands.put("cp", CopyCommand.class);
    commands.put("mv", MoveCommand.class);
    commands.put("rm", RemoveCommand.class);
    commands.put("upload", UploadCommand.class);
    commands.put("birth-token", BirthTokenCommand.class);
    commands.put("check-blobs", CheckBlobsCommand.class);
    commands.put("patch", PatchCommand.class);
    commands.put("batch", BatchCommand.class);
    commands.put("watch", WatchCommand.class);
    commands.put("import", ImportCommand.class);
    commands.put("compare", CompareCommand.class);
    commands.put("migration", MigrationCommand.class);
    commands.put("export", ExportCommand.class);

    // Operating
    commands.put("status", StatusCommand.class);
    commands.put("voter", VoterCommand.class);
    commands.put("storage-class", StorageClassCommand.class);
    commands.put("reset-time", ResetTimeCommand.class);
    commands.put("upgrade", UpgradeCommand.class);
    commands.put("credentials", CredentialsCommand.class);
    commands.put("backup", BackupCommand.class);
    commands.put("archive", ArchiveCommand.class);
    commands.put("restore", RestoreCommand.class);
    commands.put("load", LoadCommand.class);
    commands.put("ledgerview", LedgerviewCommand.class);
    return commands;
  }

  public static void main(String[] args) {
    // The JVM would keep a name's address for 30 s, and its absence for 10.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    // Keys are UTF-8 whatever the locale.
    StandardOutput stdout = new StandardOutput();
    PrintWriter out = new PrintWriter(stdout, true, UTF_8);
    PrintWriter err = new PrintWriter(new FileOutputStream(FileDescriptor.err), true, UTF_8);
    int code = run(out, err, args);
    String loss = stdout.loss();
    if (loss != null) {
      err.println("quarry-meta: the output is incomplete: " + loss);
      code = code == ExitCode.OK ? ExitCode.FAILED : code;
    }
    System.exit(code);
  }

  /** Runs a command in this process, and returns its exit code. */
  public static int run(PrintWriter out, PrintWriter err, String... args) {
    if (Arrays.stream(args).anyMatch(arg -> arg.indexOf('\uFFFD') >= 0)) {
      err.println("quarry-meta: an argument is not valid in this locale; try LC_ALL=C.UTF-8");
      err.flush();
      return ExitCode.BAD_INPUT;
    }
    int code =
        commandLine(args)
            .setOut(out)
            .setErr(err)
            .registerConverter(Path.class, text -> convert(text, LocalPaths::parse))
            .registerConverter(Location.class, text -> convert(text, Location::parse))
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setParameterExceptionHandler(Failures::reportUsage)
            .setExecutionExceptionHandler(Failures::report)
            .execute(args);
    out.flush();
    err.flush();
    return code;
  }

  /** Has only the subcommand that the arguments name, or all if they name none. */
  static CommandLine commandLine(String... args) {
    CommandLine line = new CommandLine(new Main());
    Map<String, Class<?>> commands = commands();
    // Reading the annotations of every command would double a short one's run time.
    if (args.length > 0 && commands.containsKey(args[0])) {
      return line.addSubcommand(args[0], commands.get(args[0]));
    }
    commands.forEach(line::addSubcommand);
    // Set last, so that the subcommands' help does not inherit the list.
    line.getCommandSpec()
        .usageMessage()
        .exitCodeListHeading("Exit codes:%n")
        .exitCodeList(ExitCode.meanings());
    return line;
  }

  /** Picocli would repeat the whole argument for any other exception, password and all. */
  private static <T> T convert(String argument, Function<String, T> parser) {
    try {
      return parser.apply(argument);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}

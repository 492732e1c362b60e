package quarry.meta.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import quarry.meta.bench.report.Result;

/** {@code quarry-meta bench merge}. */
@Command(name = "merge", description = "Combine the --result files of all shards of one run.")
final class MergeCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin OutputOptions output;

  @Parameters(arity = "1..*", paramLabel = "FILE")
  List<Path> files;

  @Override
  public Integer call() throws IOException {
    List<Result> parts = new ArrayList<>();
    for (Path file : files) {
      parts.add(Result.read(file));
    }
    return output.present(Result.merge(parts), command.commandLine().getOut());
  }
}

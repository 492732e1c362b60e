package quarry.meta.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Generates the manual's page on commands from their help, and fails if the stored one differs. */
class CommandReferenceTest {
  private static final Path STORED = Path.of("../docs/reference/cli.md");
  private static final Path GENERATED = Path.of("target/cli.md");

  private final CommandSpec program = Main.commandLine().getCommandSpec();

  /** The options of `status`, which has none of its own. */
  private final List<OptionSpec> common =
      options(requireNonNull(program.subcommands().get("status")).getCommandSpec()).toList();

  @Test
  void theStoredPageIsTheGeneratedOne() throws IOException {
    String page =
        """
        # Commands

        This page is generated from the program. `quarry-meta COMMAND --help` explains every option, \
        and [the guide](../guides/command-line.md) has examples.

        ## Common options

        Most commands that call a cluster take these, besides the options that are listed with them.

        %s

        ## Commands

        %s

        ## Exit codes

        %s
        """
            .formatted(
                lines(common.stream().map(o -> "- `" + withValue(o) + "`: " + o.description()[0])),
                lines(leaves(program).map(this::entry)),
                lines(
                    program.usageMessage().exitCodeList().entrySet().stream()
                        .map(code -> "- **" + code.getKey() + "**: " + code.getValue())));
    Files.writeString(GENERATED, page);

    assertThat(STORED).as("run: cp cli/target/cli.md docs/reference/cli.md").hasContent(page);
  }

  private String entry(CommandSpec command) {
    String usage =
        Stream.concat(
                Stream.of(command.qualifiedName().substring(program.name().length() + 1)),
                command.positionalParameters().stream().map(CommandReferenceTest::label))
            .collect(joining(" "));
    String own =
        options(command)
            .filter(option -> !isCommon(option))
            .map(option -> " `" + name(option) + "`")
            .collect(joining());
    String firstSentence = command.usageMessage().description()[0].split("(?<=\\.) ", 2)[0];
    return "- **`" + usage + "`**: " + firstSentence + own;
  }

  private boolean isCommon(OptionSpec option) {
    return common.stream()
        .anyMatch(o -> List.of(o.description()).equals(List.of(option.description())));
  }

  /** The commands that do something, without those that only group others. */
  private static Stream<CommandSpec> leaves(CommandSpec parent) {
    return parent.subcommands().values().stream()
        .map(CommandLine::getCommandSpec)
        .distinct()
        .flatMap(
            command ->
                command.subcommands().isEmpty() || options(command).findAny().isPresent()
                    ? Stream.concat(Stream.of(command), leaves(command))
                    : leaves(command));
  }

  private static Stream<OptionSpec> options(CommandSpec command) {
    return command.options().stream()
        .filter(option -> !option.hidden() && !option.usageHelp() && !option.versionHelp());
  }

  /** The first long name, since later ones are aliases. */
  private static String name(OptionSpec option) {
    return Stream.of(option.names()).filter(n -> n.startsWith("--")).findFirst().orElseThrow();
  }

  private static String withValue(OptionSpec option) {
    return name(option) + (option.arity().max() == 0 ? "" : " " + option.paramLabel());
  }

  private static String label(ArgSpec parameter) {
    String label = parameter.paramLabel() + (parameter.isMultiValue() ? "..." : "");
    return parameter.arity().min() == 0 ? "[" + label + "]" : label;
  }

  private static String lines(Stream<String> lines) {
    return lines.collect(joining("\n"));
  }
}

package quarry.meta.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** One of a cluster's processes, across restarts. Thread-safe. */
public final class ChildProcess {
  /** A clean stop flushes the store, which takes a moment. A paused process never finishes. */
  private static final Duration STOP_LIMIT = Duration.ofSeconds(10);

  private static final int LOG_TAIL_LINES = 12;

  /**
   * The JDK watches for an exit by the process id. Asked after the end, it may wait for whichever
   * process or thread has that id by then. So it is asked once, at the start.
   */
  private record Life(Process process, CompletableFuture<Integer> exit) {}

  private final String id;
  private volatile List<String> command;
  private final Path log;
  private volatile Life life;

  /** Starts the process. */
  public ChildProcess(String id, List<String> command, Path log) throws IOException {
    this.id = id;
    this.command = command;
    this.log = log;
    life = spawn(command, log);
  }

  public String id() {
    return id;
  }

  public List<String> command() {
    return command;
  }

  /** Takes effect at the next restart. */
  public void setCommand(List<String> next) {
    command = List.copyOf(next);
  }

  /** Holds the output of every start. */
  public Path log() {
    return log;
  }

  public ProcessHandle handle() {
    return life.process.toHandle();
  }

  public boolean isAlive() {
    return life.process.isAlive();
  }

  /** Completes with the exit code of the current process. */
  public CompletableFuture<Integer> onExit() {
    return life.exit.copy();
  }

  /** Starts the process again after it has ended, without waiting for it to be ready. */
  public synchronized void restart(String... extraArguments) throws IOException {
    if (isAlive()) {
      throw new IllegalStateException(id + " is still running");
    }
    List<String> extended = new ArrayList<>(command);
    extended.addAll(List.of(extraArguments));
    life = spawn(extended, log);
  }

  /** Sends SIGKILL and waits for the end. */
  public void kill() {
    Life ending = life;
    ending.process.destroyForcibly();
    ending.exit.join();
  }

  /** Sends SIGTERM, and SIGKILL if that is not enough. Completes when the process has ended. */
  public CompletableFuture<?> stop() {
    Life ending = life;
    ending.process.destroy();
    CompletableFuture.delayedExecutor(STOP_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
        .execute(ending.process::destroyForcibly);
    return ending.exit.copy();
  }

  /**
   * Sends SIGSTOP, and on Linux waits up to a few seconds for it to act. One thread takes the
   * signal, and until that thread gets a core the others go on serving.
   */
  public void pause() throws IOException {
    signal("STOP");
    Path stat = Path.of("/proc/" + life.process.pid() + "/stat");
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
    while (isRunning(stat) && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }

  private static boolean isRunning(Path stat) {
    try {
      return !Files.readString(stat).contains(") T ");
    } catch (IOException endedOrNotLinux) {
      return false;
    }
  }

  /** Sends SIGCONT. */
  public void resume() throws IOException {
    signal("CONT");
  }

  /** The end of the log, for an error message. */
  String logTail() throws IOException {
    List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
    int from = Math.max(0, lines.size() - LOG_TAIL_LINES);
    return log + " ends:\n" + String.join("\n", lines.subList(from, lines.size()));
  }

  private void signal(String name) throws IOException {
    Process process = life.process;
    ProcessBuilder kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid());
    // The id of a process that has ended may be another's by now.
    if (!process.isAlive() || kill.start().onExit().join().exitValue() != 0) {
      throw new IOException("cannot send SIG" + name + " to " + id);
    }
  }

  private static Life spawn(List<String> command, Path log) throws IOException {
    Process process =
        Commands.process(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start();
    process.getOutputStream().close();
    return new Life(process, process.onExit().thenApply(Process::exitValue));
  }
}

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sends the bodiless HTTP requests on standard input over keep-alive connections, one at a time on
 * each, and fails on any status but 200. Arguments: host:port, seconds (0 sends each request once),
 * and the server's pid.
 */
final class Replay {
  private static final int CONNECTIONS = 1024;

  private final AtomicLong next = new AtomicLong();
  private final LongAdder answered = new LongAdder();
  private final LongAdder listedKeys = new LongAdder();

  void main(String[] args) throws Exception {
    URI server = URI.create("http://" + args[0]);
    Duration length = Duration.ofSeconds(Long.parseLong(args[1]));
    ProcessHandle process = ProcessHandle.of(Long.parseLong(args[2])).orElseThrow();
    List<byte[]> requests =
        Arrays.stream(new String(System.in.readAllBytes(), ISO_8859_1).split("\r\n\r\n"))
            .map(request -> (request + "\r\n\r\n").getBytes(ISO_8859_1))
            .toList();

    Duration cpuBefore = process.info().totalCpuDuration().orElseThrow();
    long start = System.nanoTime();
    Callable<Boolean> connection = () -> converse(server, requests, start, length);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> done : threads.invokeAll(Collections.nCopies(CONNECTIONS, connection))) {
        done.get();
      }
    }
    System.out.printf(
        Locale.ROOT,
        "{\"requests\": %d, \"keys\": %d, \"seconds\": %f, \"cpuSeconds\": %f}%n",
        answered.sum(),
        listedKeys.sum(),
        (System.nanoTime() - start) / 1e9,
        process.info().totalCpuDuration().orElseThrow().minus(cpuBefore).toNanos() / 1e9);
  }

  private boolean converse(URI server, List<byte[]> requests, long start, Duration length)
      throws IOException {
    try (Socket socket = new Socket(server.getHost(), server.getPort())) {
      InputStream in = new BufferedInputStream(socket.getInputStream());
      while (true) {
        long turn = next.getAndIncrement();
        if (length.isZero()
            ? turn >= requests.size()
            : System.nanoTime() - start > length.toNanos()) {
          return true;
        }
        byte[] request = requests.get((int) (turn % requests.size()));
        socket.getOutputStream().write(request);
        String body = readReply(in, request[0] == 'H');
        answered.increment();
        for (int at = body.indexOf("<Key>"); at >= 0; at = body.indexOf("<Key>", at + 1)) {
          listedKeys.increment();
        }
      }
    }
  }

  private static String readReply(InputStream in, boolean headOnly) throws IOException {
    String status = readLine(in);
    if (!status.startsWith("http/1.1 200")) {
      throw new IOException(status);
    }
    int length = 0;
    for (String header = readLine(in); !header.isEmpty(); header = readLine(in)) {
      if (header.startsWith("content-length:")) {
        length = Integer.parseInt(header.substring(header.indexOf(':') + 1).strip());
      } else if (header.startsWith("transfer-encoding:")) {
        throw new IOException("chunked replies are not supported");
      }
    }
    return headOnly ? "" : new String(in.readNBytes(length), ISO_8859_1);
  }

  private static String readLine(InputStream in) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int c = in.read(); c != '\n'; c = in.read()) {
      if (c < 0) {
        throw new EOFException();
      }
      line.append((char) c);
    }
    return line.toString().strip().toLowerCase(Locale.ROOT);
  }
}

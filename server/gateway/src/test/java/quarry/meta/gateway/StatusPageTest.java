package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeStatus;

/** Drives the page in Chromium. Skipped unless chromium and chromedriver are on the PATH. */
class StatusPageTest extends JsonFixture {
  @SuppressWarnings("NullAway.Init") // Set before any test runs.
  private static ChromeDriver browser;

  @BeforeAll
  static void openBrowser() {
    Optional<File> chromium = onPath("chromium");
    Optional<File> driver = onPath("chromedriver");
    assumeTrue(chromium.isPresent() && driver.isPresent(), "needs chromium and chromedriver");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium.orElseThrow())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1400,1320");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium does not start as root otherwise.
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.orElseThrow()).build(),
            options);
    browser.manage().timeouts().implicitlyWait(Duration.ofMinutes(1));
  }

  @AfterAll
  static void closeBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void followsTheClusterWithoutAReload() {
    NodeStatus.Builder status = cluster(3).setSpareVoters(2);
    open(status, "All nodes are healthy");
    assertThat(text("#figures")).containsPattern("may still fail\\s+2");

    status.setSpareVoters(1).getVotersBuilder(4).setReachable(false);
    show(status, "voter-5 is unreachable");
    assertThat(text("#figures")).containsPattern("may still fail\\s+1");

    show(status.clearLeader().setReady(false).setProblem("Start voter-5."), "Start voter-5.");
    assertThat(text("#verdict")).contains("No leader");

    node.refuse(ErrorCode.UNAVAILABLE);
    awaitVerdict("out of date");
  }

  @Test
  void aThousandNodesFitOneScreenWithTroubleFirst() throws IOException {
    NodeStatus.Builder status = cluster(995);
    status.getListenersBuilder(700).setReady(false).setAppliedIndex(48_100_000);
    status.getListenersBuilder(333).setAppliedIndex(48_190_000);
    open(status, "1 listener is not serving");
    assertThat(count("#tree .cell")).isEqualTo(995);
    assertThat(text("#listeners tr")).contains("listener-701", "not serving");
    assertThat(browser.executeScript("return document.body.scrollHeight <= innerHeight"))
        .isEqualTo(true);
    // The picture in the docs is a copy of this one.
    Files.write(Path.of("target/status-page.png"), browser.getScreenshotAs(OutputType.BYTES));

    browser.findElement(By.id("search")).sendKeys("listener-42");
    assertThat(text("#listeners tr")).startsWith("listener-42\t");
  }

  @Test
  void listenersThatHaveGoneAreNotTakenForHealth() {
    NodeStatus.Builder status = cluster(0);
    open(status, "No listener is serving");

    status.addMissingListenersBuilder().setId("listener-1").setAddress("l1.example:7100");
    show(status, "1 listener is missing");
    assertThat(text("#verdict")).doesNotContain("healthy");
    assertThat(text("#figures")).containsPattern("Listeners serving\\s+0 of 1");
  }

  @Test
  void refusedWritesAreNotTakenForHealth() {
    open(cluster(3).setSpaceProblem("New keys are refused."), "New keys are refused.");
    show(cluster(3).setForwardingProblem("Its writes fail."), "Its writes fail.");

    NodeStatus.Builder shortOfSpace = cluster(3);
    shortOfSpace.getDiskBuilder().setShortOfSpace(true);
    show(shortOfSpace, "short of disk space");
  }

  @Test
  void reportsThatFormACycleAreStillDrawnOnce() {
    NodeStatus.Builder status = cluster(3);
    status.getListenersBuilder(0).setParent("listener-2");
    status.getListenersBuilder(1).setParent("listener-1");
    open(status, "healthy");
    assertThat(count("#tree .cell")).isEqualTo(3);
  }

  @Test
  void textStaysText() {
    String markup = "<i>x</i>";
    NodeStatus.Builder status = cluster(1).setReady(false).setProblem(markup).setClusterId(markup);
    status.getVotersBuilder(1).setId(markup);
    status.getListenersBuilder(0).setId(markup).setAddress(markup);
    open(status, markup);
    assertThat(Stream.of("#viewpoint", "#voters", "#listeners", "#tree").map(StatusPageTest::text))
        .allMatch(text -> text.contains(markup));
    assertThat(count("i")).isZero();
  }

  @Test
  void asksForATokenWhenItNeedsOne() {
    credentials.openOnLoopback = false;
    open(cluster(1), "valid token");
    browser.findElement(By.id("token")).sendKeys("reader", Keys.ENTER);
    awaitVerdict("healthy");
    assertThat(browser.getCurrentUrl()).doesNotContain("reader");
  }

  /** Five voters, and listeners in a tree with twenty branches in which each feeds six. */
  private static NodeStatus.Builder cluster(int listeners) {
    long index = 48_213_907;
    NodeStatus.Builder status =
        NodeStatus.newBuilder().setId("voter-1").setRole("leader").setClusterId("example");
    status.setReady(true).setTerm(4).setCommitIndex(index).getLeaderBuilder().setId("voter-1");
    for (int i = 1; i <= 5; i++) {
      status
          .addVotersBuilder()
          .setId("voter-" + i)
          .setAddress("voter-" + i + ".example:7100")
          .setReachable(true)
          .setVerified(true)
          .setMatchIndex(index);
    }
    for (int i = 0; i < listeners; i++) {
      status
          .addListenersBuilder()
          .setId("listener-" + (i + 1))
          .setAddress("l" + (i + 1) + ".example:7100")
          .setParent(i < 20 ? "voter-" + (2 + i % 4) : "listener-" + (1 + (i - 20) / 6))
          .setAppliedIndex(index)
          .setReady(true);
    }
    return status;
  }

  private void open(NodeStatus.Builder status, String verdict) {
    script(status.build());
    browser.get(endpoint.toString());
    awaitVerdict(verdict);
  }

  private void show(NodeStatus.Builder status, String verdict) {
    script(status.build());
    awaitVerdict(verdict);
  }

  private void script(NodeStatus status) {
    node.script(request -> Replies.ok(0, status));
  }

  private static void awaitVerdict(String part) {
    browser.findElement(By.xpath("//*[@id='verdict'][contains(., '" + part + "')]"));
  }

  /** Reads in one step, since the page replaces its elements every second. */
  private static String text(String selector) {
    return String.valueOf(
        browser.executeScript("return document.querySelector(arguments[0]).innerText", selector));
  }

  private static long count(String selector) {
    String script = "return document.querySelectorAll(arguments[0]).length";
    return Long.parseLong(String.valueOf(browser.executeScript(script, selector)));
  }

  private static Optional<File> onPath(String program) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst();
  }
}

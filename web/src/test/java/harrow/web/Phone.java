package harrow.web;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium at a phone's size, which can reach nothing but this machine. */
final class Phone implements AutoCloseable {
  private final ChromeDriver browser;

  Phone(String... arguments) {
    ChromeOptions options = new ChromeOptions().setBinary(onPath("chromium"));
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--disable-dev-shm-usage",
        "--disable-background-networking",
        "--disable-component-update",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    options.addArguments(arguments);
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    options.setExperimentalOption(
        "mobileEmulation",
        Map.of("deviceMetrics", Map.of("width", 390, "height", 800, "touch", false)));
    options.setAcceptInsecureCerts(true);
    var driver = new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver"));
    browser = new ChromeDriver(driver.build(), options);
  }

  private static File onPath(String program) {
    return Stream.of(System.getenv("PATH").split(":", -1))
        .map(directory -> new File(directory, program))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new AssertionError("apt-get install chromium chromium-driver"));
  }

  Phone open(String url) {
    browser.get(url);
    return this;
  }

  String tab() {
    return browser.getWindowHandle();
  }

  String openTab(String url) {
    browser.switchTo().newWindow(WindowType.TAB).get(url);
    return tab();
  }

  Phone switchTo(String tab) {
    browser.switchTo().window(tab);
    return this;
  }

  void closeOtherTabs() {
    String own = tab();
    browser.getWindowHandles().stream()
        .filter(tab -> !tab.equals(own))
        .forEach(tab -> browser.switchTo().window(tab).close());
    switchTo(own);
  }

  void reload() {
    browser.navigate().refresh();
  }

  /** Freezes the page, as a phone does whose screen is off, and thaws it afterwards. */
  void sleepDuring(Step step) throws Exception {
    browser.executeCdpCommand("Page.setWebLifecycleState", Map.of("state", "frozen"));
    step.run();
    browser.executeCdpCommand("Page.setWebLifecycleState", Map.of("state", "active"));
    browser.executeCdpCommand("Emulation.setFocusEmulationEnabled", Map.of("enabled", true));
  }

  /** Slows what the phone receives, or with -1 no longer does. */
  void limitTo(int bytesPerSecond) {
    browser.executeCdpCommand("Network.enable", Map.of());
    browser.executeCdpCommand(
        "Network.emulateNetworkConditions",
        Map.of(
            "offline",
            false,
            "latency",
            0,
            "downloadThroughput",
            bytesPerSecond,
            "uploadThroughput",
            -1));
  }

  interface Step {
    void run() throws Exception;
  }

  void type(CharSequence... keys) {
    Await.until("the box to type in", () -> element("text"), WebElement::isDisplayed)
        .sendKeys(keys);
  }

  void say(String text) {
    type(text, Keys.ENTER);
  }

  /** By the keyboard, and in one step with finding it, since rows may be redrawn at any time. */
  void press(String label) {
    String focus =
        """
        const found = [...document.querySelectorAll("button:enabled")]
          .findLast((each) => each.innerText === arguments[0]);
        found?.focus();
        return found === document.activeElement;
        """;
    Await.until("the button " + label, () -> run(focus, label), Boolean.TRUE::equals);
    browser.switchTo().activeElement().sendKeys(Keys.ENTER);
  }

  /** Two taps at one place, stamped 250 ms apart, with the page redrawn after each. */
  void doubleTap(String label) {
    tapTwice(placeOf(label, 0.5), placeOf(label, 0.5), 0.25);
  }

  /** Returns the point at that share of a button's width. Its badges do not count as its label. */
  List<?> placeOf(String label, double share) {
    String point =
        """
        const { x, y, width, height } = [...document.querySelectorAll("button")]
          .findLast((each) => each.firstChild?.textContent === arguments[0]).getBoundingClientRect();
        return [x + width * arguments[1], y + height / 2];
        """;
    awaitDrawing();
    return (List<?>) run(point, label, share);
  }

  void tapTwice(List<?> first, List<?> second, double apartS) {
    double nowS = System.currentTimeMillis() / 1000.0;
    tap(first, nowS - apartS);
    tap(second, nowS);
  }

  private void tap(List<?> at, double timeS) {
    for (String type : List.of("mousePressed", "mouseReleased")) {
      Map<String, Object> event = new HashMap<>(Map.of("x", at.get(0), "y", at.get(1)));
      event.putAll(Map.of("type", type, "button", "left", "clickCount", 1, "timestamp", timeS));
      browser.executeCdpCommand("Input.dispatchMouseEvent", event);
    }
    awaitDrawing();
  }

  /** Waits until the eye can find all of some element whose text has this phrase. */
  void sees(String selector, String phrase) {
    String look =
        """
        return [...document.querySelectorAll(arguments[0])].some((each) => {
          const { left, right, top, bottom } = each.getBoundingClientRect();
          const holder = each.closest("button") ?? each;
          const isInside = left >= 0 && top >= 0 && right <= innerWidth && bottom <= innerHeight;
          const { x, y, width, height } = holder.getBoundingClientRect();
          const isUncovered = [0.1, 0.9].every((share) =>
            holder.contains(document.elementFromPoint(x + width * share, y + height / 2)));
          return each.innerText.includes(arguments[1]) && width > 0 && isInside && isUncovered;
        });
        """;
    Await.until(phrase + " on the screen", () -> run(look, selector, phrase), Boolean.TRUE::equals);
  }

  void awaitDrawing() {
    browser.executeAsyncScript("requestAnimationFrame(() => requestAnimationFrame(arguments[0]))");
  }

  String draft() {
    return element("text").getDomProperty("value");
  }

  WebElement element(String id) {
    return browser.findElement(By.id(id));
  }

  Object run(String script, Object... arguments) {
    return browser.executeScript(script, arguments);
  }

  List<String> texts(String selector) {
    String script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.innerText)";
    return ((List<?>) run(script, selector)).stream().map(String::valueOf).toList();
  }

  /** Waits until one of these elements shows all the phrases, and returns all that it shows. */
  String shows(String selector, String... phrases) {
    List<String> seen =
        Await.until(
            List.of(phrases).toString(),
            () -> texts(selector),
            texts -> texts.stream().anyMatch(text -> hasAll(text, phrases)));
    return seen.stream().filter(text -> hasAll(text, phrases)).findFirst().orElseThrow();
  }

  String row(String... phrases) {
    return shows("#scroller li", phrases);
  }

  String headline(String... phrases) {
    return shows("summary", phrases);
  }

  private static boolean hasAll(String text, String... phrases) {
    return Stream.of(phrases).allMatch(text::contains);
  }

  /** Ends the browser with this profile as a phone does that is short of memory. */
  void kill(Path profile) {
    List<ProcessHandle> processes =
        ProcessHandle.current()
            .descendants()
            .filter(each -> each.info().commandLine().orElse("").contains(profile.toString()))
            .flatMap(each -> Stream.concat(each.descendants(), Stream.of(each)))
            .toList();
    if (processes.isEmpty()) {
      throw new AssertionError("no browser uses " + profile);
    }
    processes.forEach(ProcessHandle::destroyForcibly);
    browser.quit();
  }

  @Override
  public void close() {
    browser.quit();
  }
}

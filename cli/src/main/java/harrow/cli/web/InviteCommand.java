package harrow.cli.web;

import harrow.crypto.TextFiles;
import harrow.web.people.Invitations;
import harrow.web.people.PageAddress;
import harrow.web.people.Qr;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** {@code harrow web invite}. */
@Command(
    name = "invite",
    header = "Give a person a token of their own, as a QR code and a link.",
    description = "Whoever has it reads and speaks as that person. It replaces their earlier one.")
final class InviteCommand implements Callable<Integer> {
  @ParentCommand private WebCommand web = new WebCommand();

  @Parameters(paramLabel = "NAME", description = "The name that they speak under.")
  private String name = "";

  @Option(
      names = "--group",
      paramLabel = "GROUP",
      description = "Let them use only this. May be repeated. Default: all that the page serves.")
  private List<String> groups = new ArrayList<>();

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "The page's address as phones know it. Default: the one that it printed.")
  private @Nullable String url;

  @Option(names = "--svg", paramLabel = "FILE", description = "Write the code there, for printing.")
  private @Nullable Path svg;

  @Override
  public Integer call() throws IOException {
    String page = url == null ? PageAddress.saved(web.state) : url;
    if (!page.matches("https://[\\w.:\\[\\]-]{1,260}/?")) {
      throw new IllegalArgumentException(
          "--url takes an address such as https://192.168.1.11:7443");
    }
    // A --group before the verb must narrow the invitation too, and never be dropped unseen.
    groups.addAll(web.groups);
    String token = new Invitations(web.state).invite(name, groups);
    String link = page.replaceFirst("/$", "") + "/#t=" + token;
    Qr code = new Qr(link);
    System.err.print(code.forTerminal());
    System.out.println(link);
    if (svg != null) {
      TextFiles.writePrivate(svg, code.svg());
    }
    return 0;
  }
}

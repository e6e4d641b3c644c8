package harrow.cli.web;

import harrow.web.people.Invitations;
import harrow.web.people.Person;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParentCommand;

/** {@code harrow web people}. */
@Command(name = "people", description = "List who is invited, and to which groups.")
final class PeopleCommand implements Callable<Integer> {
  @ParentCommand private WebCommand web = new WebCommand();

  @Override
  public Integer call() throws IOException {
    for (Person person : new Invitations(web.state).everyone()) {
      String groups = person.groups().isEmpty() ? "all groups" : String.join(", ", person.groups());
      System.out.println(person.name() + ": " + groups);
    }
    return 0;
  }
}

package harrow.web;

import harrow.web.people.Person;
import java.io.IOException;
import java.util.Optional;

/** Says who a token's holder is. It is asked at every request, and before every write. */
public interface Door {
  /** Lets everyone in as the operator, so it is for loopback only. */
  Door OPEN = _ -> Optional.of(Person.OPERATOR);

  Optional<Person> holder(String token) throws IOException;
}

package harrow.web.talk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.web.people.Person;

/** Something that pages show, and that may change. A page is only ever told its latest state. */
interface Item {
  boolean isFor(Person person);

  /** Fills in the fields that page/types.js describes. */
  void describe(ObjectNode json);
}

package harrow.protocol.roster;

import harrow.protocol.api.Address;
import harrow.protocol.station.Contact;
import java.util.ArrayList;
import java.util.List;

/** Members for the tests of rosters. */
final class Crowd {
  static final String GROUP = "medics";

  private Crowd() {}

  static List<Member> of(int sites, int perSite) {
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < sites * perSite; i++) {
      Contact contact = new Contact("n" + i, "site-" + i % sites, Address.v4(i + 1, 7400));
      members.add(new Member(GROUP, contact, new Incarnation(i, 0), 1, 0, false));
    }
    return members;
  }

  static Member restarted(Member member) {
    return new Member(
        GROUP, member.contact(), new Incarnation(~member.origin().run(), 0), 1, 0, false);
  }
}
